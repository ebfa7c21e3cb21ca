# 985. The lab's iperf3 clients were signalled

**Found by** a model that tested the lab: 2 of 13 runs of `scripts/lab --cabled` failed, two minutes apart. One log was kept.

**How it showed.** All 48 clients that had started said "interrupt", as on SIGTERM, SIGINT or SIGHUP. No server did. The lab sends none of those signals.

**Cause.** Not known. The first guess was the SIGHUP that the kernel sends to an orphaned group with stopped members. But the servers are in that group too.
A signal from outside the lab, sent by a pattern of the command line, would fit, but nothing shows that one was sent.

It did not come back in 40 runs of `scripts/lab --cabled --no-faults --seconds 3` on `17e0d767`, so nothing was changed.

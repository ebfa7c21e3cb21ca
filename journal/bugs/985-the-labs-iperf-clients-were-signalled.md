# 985. The lab's iperf3 clients were signalled

**Found by** a model that tested the lab: 2 of 13 runs of `scripts/lab --cabled` failed, two minutes apart. One log was kept.

**How it showed.** All 48 clients that had started said "interrupt", as on SIGTERM, SIGINT or SIGHUP. No server did. The lab sends none of those signals.

**Cause.** The lab stops its idle clients, and they shared its caller's process group. When such a group loses its last parent in the session, the kernel sends it SIGHUP and SIGCONT.
That was the first guess, and was dropped because the servers are in the group too. But trying it gave the same picture: a lab under `nohup`, whose launcher exited during the start, had 40 clients say "interrupt", and no server.
The two failing runs left too little to prove that they were started so. It had not come back in 40 ordinary runs.

**Fix.** Each iperf3 has a session of its own. A run that fails now keeps its output, logs, `status`, rules and counters in a folder that no later run replaces.

**Cost.** None.

**Test.** That trial, repeated after the fix. CI has no test of it.

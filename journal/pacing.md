# Pacing by what the network shows

## The problem

The budget of 25,000 packets a second was past saturation on one cluster, where round trips rose from 2 ms at 10,000 to between 5 and 16 at 20,000. A budget of
10,000 there lowered the p99 of `squeeze` from 110 to 74 ms, but raised the p50 of `drift` from 18 to 25. No fixed number suits both.

## Options

| Option | Verdict |
|---|---|
| TCP's smoothed round trip | Includes delayed acknowledgements, and most of our writes get no answer at once |
| Probes of their own | Packets are what is scarce |
| One rate for the process, halved on delay | Slows connections to machines that are well |
| **Stamps on writes that are made anyway; each connection adds its queueing time to its gap** | Chosen |

A saturated machine delays all its connections, so all its peers slow down. The signal is the least of three samples over the quickest round trip, so one late packet or a long path
changes nothing. A connection keeps at least a third of its rate, and replicas still write twelve times in an election timeout.

In a unit test's model of a machine that handles 8,000 packets a second, the queue passes 1 s within 3 s at the fixed pace, and stays under 8 ms with this.
**It has not been timed between real machines,** and rehearsal does not model it.

## The resend floor

Linux restarts from a window of ten packets after a silence longer than the resend timeout. The window before a burst of 144 kB, on loopback with 1,460-byte segments:

| | A write every 3 ms | Every 60 ms |
|---|---|---|
| Reno, floor of 8 ms | 264 | **10** |
| Reno, no floor | 254 | 205 |
| BBR, floor of 8 ms | 224 | 230 |

So only silence does it. Between machines, replicas beat every 11.7 ms and collectors every 10, just at the timeout. Those connections carry whole bursts, and now have a floor of twice
their silence unless the MTU is large. A switch's share of a burst at 4,096 ToRs fits ten packets, so it keeps the quick resend. Choosing BBR would need privilege on Debian.

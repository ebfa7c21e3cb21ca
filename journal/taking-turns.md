# Taking turns on a crowded network

## The problem

`bench/crowded-start` gives 20 hosts 6,000 packets a second. By `ss` they sent 53,000 at rest, so the shortfall was ninefold, and not threefold as had been thought.
Only 25,000 were to or from gateways. Replicas and their timing of links made most of the rest, and a third of all packets were bare acknowledgements.

Once the queue passed 500 ms, no dial was answered in time. The dials and the kernels' copies then kept 32,000 packets queued, with no connection open.

## Options

| Option | Why or why not |
|---|---|
| One heartbeat for a host, which its gateway copies | Heartbeats share their packets already. It would save bytes and processor time, but hardly a packet |
| Longer periods for everyone | Failures would be noticed later on healthy networks too |
| Slow down by the processes' own round trips | Those also grow while a process waits for a core, so a busy machine would slow every retarget |
| **Take turns while the kernel's round trips show a queue** | Built. One packet is in flight on each connection, so the queue is bounded, and each write acknowledges the last |

Each row adds to the one above, and is one run of 20 s on 10 cores that other work shared, at load averages of 60 to 180.

| | Round trip, ms | Ready |
|---|---|---|
| Before | Over 5,000 | No connection stays open |
| Both ends slow down by the clock; dials wait longer; copies are sent later | 420 | No, with 28 nodes short |
| The dialler waits for the answer to its last write; links are timed every 400 ms | 125 | All but the hosts |
| Connections that get no answers are timed by the kernel alone | 100 | All but three hosts |
| Hosts search for collectors more seldom. They also write to gateways out of turn, which was undone | 125 | One host |
| A process's connections share what they see; a host's copies to the leader wait 250 ms; no heartbeat is left out | 77 to 85 | In 12 runs of 12, after 7.5 to 16.9 s |

My wrong guess was that leaving out half of the heartbeats would still help. It saves 9 MB a second, but a heartbeat every 125 ms that waits on both sides of a gateway can miss a whole cycle, and the link then seems silent.

## Cost

Nothing while round trips are under 20 ms. Beyond that a write waits for up to 140 ms, or two round trips, and the pace takes up to 10 s to come back. A connection whose handshake takes over 20 ms starts so, even if it is only far.
A process that lacks eight or more peers for a second finds a healed partition by the kernel's retries: within 1 s, or 2 s before Linux 6.5, where it took 0.5 s.

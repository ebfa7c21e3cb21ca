# 3317. On a network that is short of packets, a start sometimes takes over 30 s

**Four causes are fixed:** [the dial's patience](#dials-kept-the-queue-full), and three that [a count of the packets](#where-the-packets-go) found, the last in [4963](4963-a-dial-opens-up-to-eight-sockets.md). The other sections give the earlier attempts.

**Found by** `test_crowded_start.py`, in CI. It had passed twice that day on busy cores.

**How it showed.** 20 hosts on 6,000 packets a second were not ready after 30 s. The script keeps no log of a run.

**At first.** It was not traced. It is older than the latest fixes: 21 more runs at `5ebd97ad` took 12 to 28 s each, and 21 at `dec68873` beside them took 12 to 21 s. None failed.
In the slowest, two leaders stepped down within 0.6 s as no majority answered, and five more terms passed in 18 s before the next was elected. So the time may go to elections whose votes queue behind the hosts' packets. It belongs with [761](761-an-overwhelmed-emulation.md).

**Traced later.** Elections were the wrong guess. A start that failed kept its log, and the network's queue was sampled each second. It had seven leaders, but the last one held for the final 20 s, and only the hosts were never ready.
They kept leaving gateways that were only slow, 196 times, with 30 to 100 ms of packets queued. A host is ready only while no spine has a quiet host, so one that moves can keep all 20 waiting. Two slow starts that passed had one leader throughout.

| Program | Machine | Ready after, s | Not in 30 |
|---|---|---|---|
| `a6789b72` | Load 150, beside the next row | 21 to 46, with its set-up | 1 of 5 |
| Links at rest share a heartbeat | The same | 17 to 29, with its set-up | 2 of 6 |
| The same | Load 110 | 11 to 19 | 1 of 6 |
| The same, `e80c88e9` | Quiet, six starts at once | 8.0 to 12.6 | 0 of 18 |
| [Streams](../any-route.md), with two connections from each host to a gateway | The same | | 18 of 18 |
| Streams, with one connection, shortly before `45e34f7b` | Load 100 | 11.3 to 26.3 | 0 of 7 |

So the lighter load at rest gives a quiet machine room of more than twice. The last program has not been timed on a quiet machine, and the test now runs alone.
Hosts still leave a gateway that is only slow, so the bug stays open.

**Not tried.** It was found too late to test a change to elections.

## With fewer heartbeats

[Shared heartbeats](../heartbeats.md) shortened the start, and did not close this. With a session for each node, at a load of about 130, it took 20 s before and 8 to 16 s after, in one run and four.
As the test starts them, in one session and at a load of 150, it took 21 to 46 s before and 17 to 29 s after, but still failed twice in six runs, against once in five.

The network stays full once the handshakes are over: 5,100 packets a second, with 250 to 450 queued. Connections are then at their slowest whatever they carry, so their number sets the load, and not the messages.
The 128 between gateways and switches send over a quarter of the packets, and the 80 between replicas and switches about a sixth.

On a quiet machine, with shared heartbeats and before streams, 18 starts of 18 were ready, in 8.0 to 12.6 s.

## Without moves

Hosts [no longer move](../two-gateways.md#what-failed), and change gateway about three times each in a whole start. Six starts took 12 to 17 s, at a load of about 50; three of them had a longer wait before the kernel resends, which was not kept. That is no quicker than before, and too few runs to close this.
The network is still full with every connection at its slowest, and a start that queues over 3,000 packets can stay there for many seconds.

## Dials kept the queue full

The test failed again in CI, at `a3268f3a`, alone on an idle machine. 24 starts, six at a time, then all took under 15 s, which made it look rare.
But starts beside each other are staggered by their shared processors. Started 4.5 s apart on an idle machine, **5 of 20 jammed**. So a faster machine fails more often.

**Cause.** The first second's handshakes queue about 3,000 packets, which makes a round trip about 1 s. A process with few dials open gave each only 0.5 s, so no dial could succeed, and each was made again at once.
In a jam at 5,000 packets a second, about 3 s had 18,600 segments. 3,500 opened a connection, 3,600 repeated such a packet, and 4,400 were resets. The queue then never drained.

**Fix.** While any connection of a process takes turns, the process gives a dial 4 s. It used to be patient only with eight dials or more, as a guess that the network was full.

| Packets a second | Before | After |
|---|---|---|
| 6,000, the test's | 5 of 20 jammed, each from a queue of over 3,000 | 24 of 24 were ready, in 8.3 to 13.8 s. Eight began with over 3,000 queued |
| 5,500 | 2 of 3 jammed | None of 6 jammed. **But none was ready in 30 s** |

**Cost.** For up to 10 s after a connection has seen a queue, a healed partition is found by the kernel's retries, in 1 s and not 0.5.

**Left.** With every connection at its slowest, the cluster still sends about 5,300 packets a second, so the test has under a tenth to spare. A process with no connection at all learns nothing of the crowd.
On a machine at a load of 360, 19 of 30 starts failed before the fix, with stalling leaders, and that was not tried again.

**Test.** `test_crowded_start.py`, with the same limit and load. Without the fix it fails only about one time in four, and there is no test that fails every time. It now prints which processes were late.

## Where the packets go

The aim was a start that is reliably ready at 4,500 packets a second. **It was missed:** the least rate went from about 6,000 to about 5,500.
All runs here were at a load of 70 to 120, up to three at a time. None was on an idle machine.

These are packets a second, both ways, from 3 s of one capture each, 12 s into a start at 5,500. A start that is not ready is in one of the two states.

| Between | Stuck: data | Bare | Jammed: data | Bare | Resent |
|---|---|---|---|---|---|
| Gateways and switches | 1,590 | 0 | 505 | 649 | 221 |
| Replicas and switches | 524 | 149 | 268 | 232 | 73 |
| Hosts and gateways | 332 | 289 | 272 | 266 | 53 |
| Hosts and collectors | 376 | 168 | 243 | 321 | 96 |
| Hosts and replicas | 73 | 341 | 29 | 305 | 3 |
| Replicas | 261 | 101 | 134 | 84 | 14 |
| Collectors and replicas | 248 | 0 | 82 | 102 | 33 |
| `cluster wait` and all | 68 | 34 | 90 | 107 | 32 |
| All | 3,471 | 1,080 | 1,624 | 2,065 | 523 |
| Packets queued | 320 | | 3,240 | | |

Bare packets include keep-alives. By arithmetic, those and their answers are about 300, nearly all between hosts and standby replicas. Dials add 32 and 89.

**Stuck, `cluster wait` waits only for the 20 hosts.** A host is ready once no spine is silent to it or lists a quiet host. A round trip is 165 ms, and by the code a heartbeat can wait that long on each side of a gateway, against `quiet_after_ms` of 250 ([4962](4962-a-heartbeat-waited-a-round-trip-twice.md)).
**The wrong guess was that only packets count.** Links that come and go repeat their news at every heartbeat. That is 33 MB a second, against 5 in a ready cluster, and the test's network charges as much for it as for 1,100 packets.

**Jammed, a quarter of the packets are needless copies and their acknowledgements** ([4961](4961-a-jam-sent-every-packet-twice.md)).

| Packets a second | Before | Only 4961 | 4961 and 4962 |
|---|---|---|---|
| 6,000 | 5 of 5 ready, in 9.4 to 18.4 s, median 10.4 | 5 of 5, in 9.4 to 11.5 s | 15 of 15, in 7.6 to 16.5 s, median 9.2 |
| 5,500 | 0 of 5, two of them given only 20 s | 0 of 1, in 20 s | 13 of 14, in 11.2 to 21.4 s. The other's dials all timed out |
| 5,000 | | | 4 of 4, but in 24 to 40 s, as a client that is held up waits longer |
| 4,500 | | | 0 of 2, in 20 s |

**The dial's patience, read by a second model.** It does what it says, but only in part. A client's connections never take turns, so it never learns of a crowd. Nor does a process with no connection.
And a longer dial opens more sockets ([4963](4963-a-dial-opens-up-to-eight-sockets.md)).

**What stands in the way of 4,500.** With one socket for each dial as well, two starts did not jam, but were stuck, with 37 to 39 MB a second. So links' repeats would have to [back off](../a-thousand-processes.md#what-stands-in-the-way) too.

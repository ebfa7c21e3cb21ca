# 3317. On a network that is short of packets, a start sometimes takes over 30 s

**One cause is fixed:** see [the last section](#dials-kept-the-queue-full). The others give the earlier attempts.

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

**Test.** `test_crowded_start.py`, with the same limit and load. Without the fix it fails only about one time in four, and there is no test that fails every time. It now prints which processes were late. No second reader has checked the fix.

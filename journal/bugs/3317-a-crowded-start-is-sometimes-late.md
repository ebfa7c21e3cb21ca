# 3317. On a network that is short of packets, a start sometimes takes over 30 s (open)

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

**Cost.** None, as it is open.

**Test.** That test is unchanged, and so can fail now and then. It passes too often to be a strict expected failure.

## With fewer heartbeats

[Shared heartbeats](../heartbeats.md) shortened the start, and did not close this. With a session for each node, at a load of about 130, it took 20 s before and 8 to 16 s after, in one run and four.
As the test starts them, in one session and at a load of 150, it took 21 to 46 s before and 17 to 29 s after, but still failed twice in six runs, against once in five.

The network stays full once the handshakes are over: 5,100 packets a second, with 250 to 450 queued. Connections are then at their slowest whatever they carry, so their number sets the load, and not the messages.
The 128 between gateways and switches send over a quarter of the packets, and the 80 between replicas and switches about a sixth.

On a quiet machine, with shared heartbeats and before streams, 18 starts of 18 were ready, in 8.0 to 12.6 s.

## Without moves

Hosts [no longer move](../two-gateways.md#what-failed), and change gateway about three times each in a whole start. Six starts took 12 to 17 s, at a load of about 50; three of them had a longer wait before the kernel resends, which was not kept. That is no quicker than before, and too few runs to close this.
The network is still full with every connection at its slowest, and a start that queues over 3,000 packets can stay there for many seconds.

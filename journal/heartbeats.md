# A cluster at rest

## The problem

865 hosts with no traffic sent and received 2.9 million messages a second. Three quarters were heartbeats of emulated links: each host and each of 64 spines sent the other a whole `Frames` every 62 ms.
Each one from a spine held its list of quiet hosts, so silence added load. With 845 hosts off, it was 1,860 bytes instead of 150.

## What was chosen

**A link repeats its state only until it is acknowledged.** `Frames` already named the last message that its sender had taken. Once that covers all news, a heartbeat is an empty `LinkBeat`.
While news is unacknowledged no beat is sent, so a beat never vouches for a link that has lost something.

**The transport joins beats.** A beat has no content, so those that share a connection become one list of peers, and a gateway regroups the lists every 31 ms. A link that is broken anywhere is missing from the list, which promise 3 needs.
The simulator delivers beats one by one, so rehearsals and the fault simulation run the same state machine as a live cluster.

**A list of quiet hosts has a number,** and the host echoes the one that it holds. The spine sends the list whenever the two differ.

**Leases are renewed every 100 ms,** not 62, and the switch answers at once.

The filter that dropped half of the heartbeats on a backed-up connection is gone.

## What was measured

4,096 ToRs laid out for 865 hosts and 46 gateways, on one loaded machine. Only the 19 hosts of one gateway ran, so the spines listed all others as quiet.
These are the means of six hosts' own counters over 8 s, from 22 s after the start, in one run each. "After" has the [divided gateways](any-route.md) too.

| A second | Before | After |
|---|---|---|
| Messages that a host sends and receives | 3,480 | 680 |
| So, for 865 hosts | 3.0 million | 0.59 million |
| Bytes to a host | 2,459 kB | 45 kB |
| Packets, both ways, at those hosts' gateways | 81,000 | 14,000 |
| Cores of those gateways | 0.41 | 0.31 |

The aim was a sixth, and this is a fifth. By their periods, 320 of the 680 are renewals and their answers, and 200 are reports and theirs. The emulated links, which were 2,048, are about 80.
Reporting on change is the next step. All 865 hosts were not run at once.

## Options that lost

| Option | Why not |
|---|---|
| Drop repeated heartbeats in the transport, and make them up again at the other end | The nodes would still build and take 2,000 a second each, and the simulator would not run the logic |
| Send a list until some later message is acknowledged | A host that forgets its list when a connection breaks, or hears a late message of the spine's last boot, would keep a wrong one for good. Comparing numbers mends itself |
| No `Frames` at all at rest | Hosts read a spine's clock from them, and the first readings of a start are the worst. So they go after 62, 125, 250 ms and so on, and then every 4 s |
| One renewal for all of a host's switches | It would save most of what is left, but each renewal names its session and its place in it. Not tried |

## Wrong guesses

- That renewing every 100 ms, each end by its own timer, was free. The echoed time was then up to 200 ms old, and a circuit no longer outlasted a pause of 870 ms, which a test holds. With the answer sent at once it is at most 100 ms old, against 125 before.
- That "over one sweep since the last" meant every second sweep. Live, a sweep that runs a little later than the last also passes, and hosts sent 205 renewals a second instead of 160. The test now counts whole sweeps.

# A cluster that its network or processors cannot carry

## The problem

The layout for 1,000 machines, run as processes on [16 or 32](faults-between-machines.md#the-layout-for-1000-crowded), never became ready (bug 760). At rest, a host and its share of the other processes take
about 65 ms of a core and 950 packets each second, nearly all for heartbeats of emulated links and empty reports. With less than that, queues grew until leases ran out, and then the load grew too.
On a network limited to 100,000 packets a second, 190 hosts sent up to 970 MB a second, four times what they send at rest.

`bench/crowded-start` reproduces it, with a token bucket on a loopback of its own.

## What I thought, and what it was

I blamed the moves between gateways. But with them damped, the network stayed full. Most of my first runs say nothing of readiness: I reused a cluster's folder without its data, so that no replica could lead.
Reading the code and counting each kind of connection's packets gave these.

| | What slowness did | Now |
|---|---|---|
| 1 | A host left a gateway after 250 ms of silence, at the cost of a handshake and its sessions | Each silence doubles its patience, up to 1 s, and calm halves it |
| 2 | Every spine told every host at once of each host that came or went: 110,000 messages for one move among 865 hosts | A spine waits 0.5 ms for each host between two announcements |
| 3 | Frames left every 9 ms, since pacing yields only to about 7, and only to queues longer than the shortest that it has seen | They wait for a whole round trip, up to 47 ms. So do reports, up to a third of `stale_after_ms` |
| 4 | Heartbeats piled up before a gateway that had fallen behind | Half are left out while a round trip outlasts their period |
| 5 | Hosts went round the collectors, which fell behind with 6,700 handshakes | A host that has just moved waits longer, and calls more seldom the more hosts there are |
| 6 | Each host routed around thousands of broken links at each piece of news: a sixth of all processor time | It pauses for 50 µs for each run of broken links |

None of these acts while round trips are short and nothing has lately failed. The cost is that a second silent gateway, or collector, is left later than the first.

## On one machine

**The question for a machine of its own.** Does the layout become ready as processes on 32 cores, and what does each remedy gain?
The usual machine is shared with builds, and stops processes for a second at a time, which hides every other effect.

One run each, with parts 1 to 4 and without the wait of reports.

| | Before | After |
|---|---|---|
| 190 hosts, 100,000 packets a second | Not ready in 20 s; 14,843 moves | Ready in 4.2 s; 151 moves, and then none |
| The same without 1; without 2 | | 4.3 s; 4.2 s |
| Without 3; without 4 | | 6.3 s; 4.9 s, and 70% more bytes |
| 190 hosts, 70,000 packets | | Moves stop, but not ready in 20 s |
| 570 hosts on 32 cores | Not ready in 30 s; 1,700 MB a second | Ready in 11.9 s; 520 MB a second |
| 865 hosts on 32 cores | Not ready in 30 s | Not ready in 45 s |

No single part is needed at 190 hosts, so they overlap. I did not run each alone. Parts 5 and 6, and the wait of reports, came from the counts and the profile of the two runs that still failed, and were measured only together.

## On 16 machines

**The questions for 16 machines.** Do the full 865 hosts become ready on more cores, behind a real network? And do reports that go straight to the leader [raise p99](demand-as-changes.md#does-the-straight-route-stay)?
One machine has no hop to save, and 16 are the fewest that keep replicas apart from hosts.

| Default settings, 76 processes on each machine of 8 cores | Before | After |
|---|---|---|
| Ready | Not in 30 s | In 5.1 s |
| Moves logged on one machine in the last 10 s | About 10,000 | 15 to 31 |
| Its processors are busy | 93% | 69% |

That first start flattered it. On another 16 machines, two starts were not ready in 15 s beside a machine that lost 45% of its time. With that replaced, three took 5.5 to 5.6 s. A last one, after another replacement, was not ready in 25 s.
Under traffic these machines are still overwhelmed ([bug 761](bugs/761-an-overwhelmed-emulation.md)).

`bench/crowded-start` with 57 hosts on 8 cores shows how far the remedies reach. At rest those would send 54,000 packets a second. Each cell is one run.

| Packets a second | 52,000 | 45,000 | 38,000 | 31,000 | 24,000 |
|---|---|---|---|---|---|
| Ready before, s | 4.6 | 6.0 | 23.3 | Not in 30 | Not in 30 |
| After | 2.3 | 3.5 | 6.1 | Not in 30 | Not in 30 |

With its processes under 16 supervisors, it was not ready at 34,000 or fewer either, though moves fell from 116 to 833 a run to 22 or fewer.

## Part 1 was replaced

Growing patience weakened promise 3, and the start of 190 hosts was as quick without it. A host again leaves every silent gateway after `quiet_after_ms`. To spare handshakes, it keeps idle connections to other gateways
for longer each time, up to 8 s, and one that has yet to hear any gateway still asks only every 2 s. **All figures above are from before this change.** These are three runs of `bench/crowded-start` after it, on 32 cores of their own.

| Hosts | Packets a second | Ready after, s | Moves | Before the change |
|---|---|---|---|---|
| 57 | 52,000 | 1.6 to 1.9 | 17 to 41 | 2.3 s |
| 57 | 38,000 | 5.4 to 6.3 | 37 to 87 | 6.1 s |
| 57 | 31,000 | Not in 30 | 15 to 87 | Not in 30 |
| 190 | 100,000 | **Not in 30** | **69,000 to 87,000** | 4.2 s; 151 moves |

**So the start of 190 hosts has regressed,** and the moves are [back on 16 machines](faults-between-machines.md#after-the-gateways-patience-was-removed) too. The claim that it was as quick without part 1 rested on one run.
The likely causes are this change (`35de1ece`) and the counting of stalls (`f65d2908`). Neither was tried alone, and undoing either would weaken a promise again.
Next I would try a handover, which keeps the sessions, whenever the old gateway is only slow: each forced move now ends up to 64 of them, which makes more load.

## Not built

- **Longer periods from `cluster init`.** It cannot know how fast the machines are, and a network can slow down later.
- **One heartbeat for a host, which its gateway copies to each spine.** That would remove most of the load at rest. But gateways would have to decode frames, and the fault simulation to model them.

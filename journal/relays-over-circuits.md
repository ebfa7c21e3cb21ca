# Relaying other pairs' traffic over circuits

This records which rule to build, as measured with packets, and then what went wrong once it was built.

## The problem

A circuit carries only its own pair, so on even traffic the fabric carries 71% of what 48 rotors do. A ToR could send other packets over a circuit that has room, for the far end to forward.
The questions were when it should, and to which far ends.

## The rules, measured

[The patch](paths/first-hops-in-packets.patch) gives the packet engine each rule. A circuit's own pair goes first, the far end queues a packet as its own, and a packet that has crossed once is offered no other first hop, so none loops.
A far end is *joined* if it has a circuit to the receiver, with room. A sender knows that at once here, so these are upper bounds.

The figures are the load at which under 0.1% is dropped, in percent of that with 48 rotors: 97 ToRs, 150 ms, one seed, the real planner's circuits, good to about 2 points. `uniform` has fixed random circuits on every port, which stand for fillers.

| A packet takes another pair's circuit | `uniform` | `shift` | `drift` | `squeeze` | `fanout` | `alltoall` |
|---|---|---|---|---|---|---|
| Never | 71 | 119 | 119 | 118 | 85 | 66 |
| To any far end, once rotors and static spines are behind | 74 | 119 | 120 | 118 | 85 | 66 |
| The same, if the far end is not behind itself | 73 | 119 | 120 | 118 | 85 | 66 |
| The same, to a joined far end only | 79 | 119 | 120 | 118 | 85 | 66 |
| To any far end, before static spines | 76 | 121 | 120 | 118 | 85 | Not run |
| **To a joined far end, before rotor relays** | 81 | 123 | 120 | 120 | 85 | 66 |

Links are 1 Gb/s, to keep the packets few, and the buffer is six times as large for that speed as the default's. That hides much of a dark time, which is why `shift` wins here and loses in the manual.
At 97 ToRs, 16 circuits reach most receivers in two hops. At 512 they reach about 40%, and at 4,096 about 6%, so the last row will gain less there. `fanin` never dropped within the loads searched.

## What follows

- **The first guess was to relay only what would otherwise queue, to any far end.** That gains 3 points at best. It moves the backlog to a ToR that is as full, and costs it the same rotor hop.
- **The gain is in two circuit hops,** which take no rotor at all. So the sender must know its far ends' circuits, and a first hop is worth little without a last.
- **Without fillers there is little to relay over.** Idle circuits are released, and a busy one has little room. On `drift` at a load of 2.6, 0.7% of the bytes took one.
- **`fanout` does not move, even with fixed circuits.** At a load of 3.6 it drops 3 MB with or without relays, though they carry 115 MB. That is probably the first dark time, which only fillers that are lit before the traffic could cover. Under overload, at 4.5, the fifth rule dropped 91 MB, where a rehearsal with no relays drops 180.
- **`alltoall`'s edge does not move either,** though at a load of 0.7 relays cut its drops from 217 MB to 84. This was not traced.

A first scaled fabric kept a slot's bytes and cut the buffer to 2 MiB. No queue could then reach the thresholds for static spines or relays, and every rule gave the same figure. The rehearsal dropped nothing where packets dropped up to 10%, which gave it away.

## For the rate model

| Option | Verdict, on paper |
|---|---|
| The far end's host queues a frame as its own when it comes | Simple, and promise 1 holds by itself. But frames come 10 to 30 ms late, so a dark time's overflow would reach the relay after its own circuits are lit again. That is a gain which packets do not have |
| **The link model places relayed rates at the time they were sent, and frames follow** | As for rotors. Hosts must report the room on their circuits, which they now leave out, and the model must tell both ends their rates |

Under the second, the far end frames the last hop under a grant of its own that covered that time, and takes its other paths if it had none. The switch's audit must then allow two frames for one span, whose sum fits the link.

## What was built

The second option. `CircuitSolver` runs after the other solvers, and only if they leave something short. It moves that onto circuits, and has them solve again, up to three times.
With a fixed random mesh at 512 ToRs, that carried 82% of what 48 rotors do on `uniform`, 107% on `fanin` and 103% on `fanout`.

`spec/relay.pml` shows that no lease is needed besides each ToR's own, however stale the routes are. One seed in sixteen of the fault simulation overloads its ToRs, and three planted bugs test that.

## With the planner, at first, nothing

`capacity` gave 71, 69, 77 and 78 on `uniform`, `fanin`, `fanout` and `alltoall`: the figures of 0.6.0. There were two causes.

**The first dark time.** Those traces start at full load, on a fabric with no circuit. Until one lights, the fabric has 32 rotors against 48, and 10 ms of a 5% excess is ten times the drops that `capacity` allows in half a second.
No rule that waits for traffic can help. Only fillers that are lit beforehand can, as `fill_from_percent = 0` has them. That is not the default, as every need then waits for a commit and a release.
Leaving the first dark time out of `capacity` would have met the targets by changing the measure, so it was not done. `bench/benefit.py` has `ramp-ms` for the load that a running fabric carries.

**Light pairs took every filler at once.** A side that needs relays is full, so its bar is at its lowest, and sixteen pairs of 7 Gb/s each earn a circuit. What the fillers relayed was dropped for a dark time, to gain almost nothing.
Such pairs now take a side's lit ports one at a time. These are drops in percent, and in brackets the thousands of circuits lit, at 512 ToRs. The first four have fillers from the start.

| Light pairs wait their turn | `fanout` at 1.9 | `fanin` at 4 | `alltoall` at 0.68 | `uniform` at 2.44 | `drift` at 2.4 | `squeeze` at 1.4 |
|---|---|---|---|---|---|---|
| Never | 0.36 | 0.31 | 0.15 | 0.027 (22) | 0.021 (62) | 0.036 (56) |
| At an overloaded side, in the auction only | 0.30 | 0.18 | 0.14 | | | |
| The same, and in the repacker | 0 | 0 | 0.14 | 0.027 (22) | 0.021 (60) | 0.042 (56) |
| At a side that is 70% full | 0 | 0 | 0.068 | 0 (18) | 0.022 (54) | 0.036 (49) |
| **At any side that has fillers** | 0 | 0 | 0.067 | 0 (18) | 0.022 (54) | 0.039 (49) |

The loads count a dark circuit as carrying its traffic. So under any threshold, the first few moves make a side look roomy, and the rest go together.
Pacing every lit port also held light pairs back from the sixteen idle circuits of a paused ring, which relay no more than one would. So only a pair's sole circuit is spared.

## The two engines

`bench/agreement.py`, on its first 100 seeds. Each row includes those above it.

| | Agree | In delivered bytes, drops and completion time |
|---|---|---|
| 0.6.0 | 45 | 74 |
| Relays. A flow's packets take a first hop only if they pile up in the ToR, and not while they wait for their receiver | 23 | 68 |
| The model takes a first hop toward a nearly full receiver that has no circuit. It had insisted on a last hop there, and so placed nothing | 22 | 70 |
| Packets take no first hop toward a crowded receiver whose circuits have no room. One such incast had dropped 62% against the model's 47% | 24 | 73 |

The first change took an incast's relayed bytes from 1,250 MB to 368, where the model has 365. The totals are back where they were, but the split is not. Relayed bytes are what all other paths leave,
often a few percent, and `crosscheck` wants each path within 5% of itself. Widening that margin would have restored the count and told nobody anything.

## Relays that add drops

On an overloaded exchange among 19 of 24 ToRs (`bench/search/search.py --first 526`), the model dropped 27.5% without relays and 33.8% with them. On a scaled piece of it, packets dropped slightly less with them.

| Change | Dropped |
|---|---|
| No second solution for full queues where the first already shows a need. The extra work had stretched solutions to 19 ms, across changes of partner | 31.1% |
| A relay's transit may take static spines. The solvers had put it there, and the result was then thrown away | 30.0% |

The rest had two causes, [730](bugs/730-relays-pushed-out-more-than-they-carried.md) and [731](bugs/731-stretches-averaged-across-a-change.md).

## More room for a full source

A hot ToR's spread traffic has the first claim on its rotors, so it never lacked anything, and was never moved. But any two circuits suit it, where a named pair needs the right two. Drops in percent, at 512 ToRs:

| | Duplex `drift` at 2.2 | Duplex `squeeze` at 1.23 | `squeeze` at 1.4 |
|---|---|---|---|
| Before | 0.118 | 0.215 | 0.035 |
| Spread traffic takes two circuits for its neighbours' sake | 0.078 | 0.014 | 0.030 |
| The same, and a first hop with rotors. Not kept | 0.077 | 0.014 | 0.030 |
| Both, and far ends lend 6% of their static uplinks. Not kept | 0.032 | 0.010 | 0.047 |
| **The first, and far ends lend static uplinks until transit has half of them** | 0.043 | 0.010 | 0.030 |

Listing more of a relay's circuits where each has little room did not help: `uniform` at 2.5 dropped 0.18% for 0.14%.

## What limits the hot spots

- **`drift`** at 2.42 drops at a few receivers that are sent 5,100 Gb/s. Their circuits are full of their own pairs, so 0.0% is relayed. Their static downlinks are nearly idle, since a sender takes those only when its own rotors are full.
  Steering onto them for a receiver's sake is the next thing to try. It would help 48 rotors too.
- **`squeeze`** drops when a quarter of all circuits move at once.
- **Duplex:** the busiest ToRs have 2,200 Gb/s without a circuit, and 1,500 to spare on the reverse halves of links into them. First hops then need their far ends' rotors, which the background has filled.

## Static routes that keep apart

A pair has one shortest route from each static uplink, and those meet. [A patch](paths/static-routes-apart.patch) has each avoid the links of the pair's shorter ones. Scales carried at 512 ToRs on seed 9201, with the spines; and with 48 rotors:

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| As it is | 2.35; 1.83 | 1.28; 1.12 | 1.48; 1.65 |
| Apart, if no longer | 2.43; 1.89 | 1.30; 1.14 | 1.51; 1.66 |
| Or a hop longer | 2.43; 1.89 | 1.30; 1.14 | 1.51; 1.66 |

Both fabrics carry up to 3% more, so the gain moves by a point at most. It was not kept: one route then takes 32 searches or a cache, and hosts and the planner ask for routes singly.

No rule of forwarding can bring `fanin`, `fanout` or `alltoall` near the rotors. [Their first dark time](fillers.md#resting-on-fillers) sets their limit, and in it a ToR has 76% of the other fabric's links.

## Against the aims

In percent of 48 rotors, by the fast engine, on seed 9201, which 0.6.0's manual used. `squeeze` is four points lower on it than on 7301.

| | `uniform` | `fanin` | `fanout` | `alltoall` | `shift` | `drift` | `squeeze` | `training` with notices |
|---|---|---|---|---|---|---|---|---|
| Aim; duplex | 80 | 95 | 95 | 95 | 95 | 131; 120 | 125; 110 | 136; 118 |
| 512 ToRs; duplex | 71 | 69 | 77 | 75 | 90 | 130; 119 | 114; 104 | 137; 116 |
| 4,096 ToRs | 70 | 75 | 77 | 73 | 83 | 128 | 112 | Did not finish |

Most figures are from `2e258ac3`. After the planner's change in `608500ae`, `drift`, `squeeze`, `shift`, `fanin`, `fanout` and `training` with notices were repeated at 512 ToRs, and none moved.
The search for the coflows did not finish either, so the manual keeps their earlier gain in load, and those of `flows` and Opera's trace.

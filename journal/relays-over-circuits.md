# Relaying other pairs' traffic over circuits

Not built yet. This records which rule to build, as measured with packets, and what the rate model then needs.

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

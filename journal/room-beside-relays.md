# Room for a drain, where circuits relay

## The problem

Once circuits relayed, a drain, a removal or a switch's restart waited for any circuit that might be relaying, unless its two ToRs had another.
With 16 ToRs that each relayed 100 Gb/s over 1,600 of fillers, no spine could be drained. No report says what is relayed, or which way it goes.

## The design

`Shortfall` places all traffic as the ToRs would: on its own rotor slots, the other always-on paths, two circuits, and a circuit with rotors. It was the dry run's estimate of losses, and still is.
`RelayRoom` runs it with margins, on the circuits that stay. `RelayedLoads` is now only the quick look that says when to ask.

| Question | Chosen | Rejected, and why |
|---|---|---|
| One estimate for each circuit? | One for all that were lately asked about, none of which it counts on | At 4,096 ToRs an estimate takes some milliseconds, and a spine has 4,096 circuits. Not built |
| Sums at the circuit's two ToRs? | The whole fabric | A named pair needs the right two circuits, which sums do not show. Not built |
| If only some of them can go? | No relay goes | Taking the others dropped up to 0.8% in two cases, as routes shifted onto a full side. The drain would wait anyway |
| May a loaded circuit's own traffic count on relays? | No | [Built](paths/own-traffic-on-relays.patch), and [it dropped traffic](bugs/783-drains-counted-on-relays-too-far.md) |

## Each step's gain

A search, since replaced by `bench/search/changes.py`, drained spines at 60 to 100% of the most that a random small fabric carries. A drain *fits* if a build that skips the check drops nothing afterwards.
These are its first 300 seeds, of which 157 with one drained spine fit. Margins are in percent: of the traffic, of the circuits' room, and of the static hops.

| | Done | Cases that drop |
|---|---|---|
| Before | 59 | 2 |
| The estimate, for relays only, with half of the static links | 77 | 3 |
| Loaded circuits count on relays too | 83 | 3 |
| Reach as ToRs reckon it, spread traffic placed in four parts, and margins of 105, 75 and 130 | 86 | 3 |
| The same with 102, 90 and 110 | 97 | 3 |
| The same with no margins | 105 | 6 |
| The fourth row, and the estimate may refuse any loaded circuit | 83 | 1 |
| 103, 85 and 120; it may refuse only near a full receiver; all relays or none | 92 | 1 |

The two cases of the first row were not about relays. The older estimate of the rotors follows some dozens of pairs, and missed a receiver that the others filled.

Then a model that tested this, with other traffic, found five drops in 1,230 cases. Ours had no all-to-all of named pairs. It also took every drain of several spines for one that waits, as it forgot the 300 ms before a drain is done.
The fix gave much of the gain back. These are 300 fresh seeds, from 4000:

| Drains that fit | How many | Done before | Done now |
|---|---|---|---|
| All | 191 | 78 | 92 |
| With traffic relayed afterwards | 81 | 1 | 17 |
| Those of them at 60 or 70% of the limit | 30 | 1 | 13 |

No drain that was done dropped anything. Three that waited did, before and now, all at 100%: up to 0.25% before, and 0.004% now. Two that were done before now wait.

## What bounds it

- **ToRs relay after the loss.** They fill rotors and static links first, and three rounds of moving what was lost leave a little. So the existence of a routing does not show that they find it.
- **A row's remainder has no receivers.** It may be even, or a few dozen light pairs, and the check must suit both.
- **The link model has several solutions at the limit.** On seed 674, a drain that leaves as many circuits lit makes it settle on one that drops 0.13%.
- The leader [does not know of a dead rotor](bugs/771-a-dead-rotor-counts-as-room.md).

An estimate is one step of the planner. It is followed by a rest eight times as long, and runs only while a request waits near the limit. Its effect on the live loop was not timed.

## Flows

A row does not tell flows from streams. So a removal waits while an incast of flows overflows onto that circuit, though they would only be slower without it.
The script of bug 99 expected such a removal to go, and now stages it. Its last flow then takes 613 ms, where the links allow 610, against 309 with the circuits.

# Dry runs

## The problem

An operator could not learn what a schedule would darken before applying it. A rehearsal started dark and had its own traffic: one dropped 688 GB where the live fabric lost nothing and stalled.
The answer has to come within five seconds at 4,096 ToRs, must not hold up the live loop, and must be what the real request then does.

## The design

The client reads the leader's *situation*: an outline of the committed state, every row, and what the leader has concluded about each switch and host. It then builds the leader's own
`CommittedState`, `DemandTable`, `SwitchLinks` and `Rollout` from that, and runs them in virtual time. A queue stands in for the log, and `IdealSwitches` for the switches.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does it run? | In the client, or in an HTTP thread, which is niced | On a thread of the leader. A state machine has no threads, the simulator would need a second path, and a large schedule would have to be uploaded in parts that are not logged |
| What judges each change? | The real executor and planner, through time | One question to the planner for each change. Whether a change is blocked depends on those that went before it, on replacements that light meanwhile, and on deadlines |
| A step that is an hour away | The wait is cut to about 2 s, and its losses are multiplied out | Following it: 360,000 turns for each hour |
| A schedule of millions of changes | It stops after counted work of about 3 s, and says so | A timer, which would make the answer depend on the machine |
| Rates | The leader first asks the collectors for the small changes that they keep back, which takes four report periods | The rows as they stand. A drain asks for exact rates too, so the two would have judged different traffic |
| Losses | One pass over the rotors, static spines and packet network, by the planner's routes | The link model. It is in a layer that a real datacenter lacks, and needs the hosts' queues around it. It is the way to a closer figure |

The rivals were rejected by reasoning, and none was built.

## How close it comes

`RandomDryRuns` makes a dry run and then the real request, on steady traffic at 16 ToRs: one-way and duplex, cabled or not, with rotors or a packet network, staged or not, forced or not. Over 400 seeds, with no relays over circuits:

| | Agree |
|---|---|
| Done or blocked, and which changes are blocked | 400 |
| The circuits that go dark | 397. In one, a policy that kept running chose other links to replace. In two, the list lacked the idle half of a link, which is fixed |
| The circuit that a wait for a fibre names | 399. The other was probably a tie between two full circuits |

Losses are the weak part. By the room at each ToR alone, the estimate missed the commonest loss whole: a pair of 280 Gb/s with no circuit loses 11.7 at relays that it reaches in two slots, and that have one slot onward.
With relays followed up to 256 ToRs, and the 512 heaviest pairs followed over static links, it gives 8 to 9.2. Among the 400, about half of the cases that lost traffic were within a quarter, and most others within a factor of 2.5. Three with real losses, of 0.08 to 3.4 GB, were all but missed.

The comparison also found [550](bugs/550-force-took-a-fibre-from-its-own-schedule.md), in the real request.

## A case that is too long

At 4,096 ToRs with 49,000 loaded circuits, a schedule that replaces all 65,536 was followed for only half of its changes, in 6 core-seconds on a busy machine. The budget of work was then cut by a quarter.
The real request is as slow, and had 19,000 changes left after 7 s. Once receivers are crowded, each change needs an estimate of the relays' loads, which reads every pair: 68% of the time.
Keeping that estimate between changes was not tried, since one that is out of date lets a needed circuit go. Two upper bounds now say yes in its place, and only above 256 ToRs.
These are the circuits that were followed, of a schedule that moves all 65,536. Each row includes those above it, and each column gives the share of the other spines that spread traffic takes.

| | Random pairs, 10% | One ring, 10% | Random pairs, 50% |
|---|---|---|---|
| Before | 13,600 | | |
| `RotorBound`, with transit and spread traffic within each relay's link | All | 49,900 | 3,400 |
| The static links' loads are kept for a report period, and each change is added whole. A relay with a spare slot may displace spread traffic | All | All | 17,000 |
| So may every relay, as transit goes first | All | All | All |

The first bound was much stricter than the estimate that it stood for: at 50%, even the drain of one spine was too long.
At first neither held beside a drained or absent ToR: see [below](#beside-absent-racks).

## Time

Processor time by `request_bench`, at 4,096 ToRs with every port loaded, on a busy machine:

| Spread traffic | 10% | 10%, one ring | 50% | 95% |
|---|---|---|---|---|
| Drain a spine | 0.14 s | 0.03 s | 0.11 s | 0.3 s |
| Move 64 circuits | 0.03 s | 0.02 s | 0.03 s | 0.06 s |
| Move all 65,536, staged | 0.2 s | 0.2 s | 0.2 s | 0.2 s |
| Move all 65,536, and the same forced | 1.7, 1.7 s | 4.0, 3.4 s | 1.9, 1.9 s | 1.8, 2.2 s |

Earlier runs on the same busy machine took up to twice as long, and 6.5 s for the ring. Most of what is left goes to passes over changes that wait for dark ports.

The last cell was 5.8 s both ways. A pass over so many blocked changes took far longer than the fixed pause after it, so the planner did nothing else, in a real leader too.
A pass that lets nothing go is now followed by a pause three times as long, up to 200 ms. In `ManyBlockedChanges`, the planner is busy in 86% of its turns without that, and under a third with it.

## Beside absent racks

`request_bench` makes 28 dry runs of a fabric. With [the estimate of all pairs](room-at-every-size.md), on ideal and duplex switches with 1, 512 or 2,048 racks absent, six of 140 were `too_long`, and three others took 5.6 to 7.9 s.
These are processor seconds on a busy machine, and each row includes those above it.

| | Ideal, 1 absent, 50%: move all | Duplex, 2,048 absent, 50%: move all | The same, 95%: drain a spine |
|---|---|---|---|
| Before | `too_long` | `too_long` | 7.9 |
| The doubt about static links first looks at the sender's own row, and not at all rows. A table says whether a circuit's end is drained, where a list was read | 3.6 | 6.4 | 2.4 |
| That doubt also uses the kept loads of the static links. The static router has a table of drained ToRs | Under 2 | 3.0 | Under 2 |

Afterwards, with two to four runnable threads for each core:

| Fabrics | Dry runs | `too_long` | Slowest, in processor seconds |
|---|---|---|---|
| Ideal, with 0, 1, 512 or 2,048 absent | 112 | 1 | Under 3 |
| Duplex, the same | 112 | 1 | 5.2. Three were over 5, and each moves every circuit at 95% |
| Ideal, with a rotor drained | 28 | 0 | 3.8 |
| Duplex, with a rotor drained and a rack absent | 28 | 6, among them the drain of a spine. Not profiled | 4.9 |

`TakeAboutAsMuchWorkBesideAnAbsentRack` passes without these changes too, so only the benchmark holds their gain.

The guess had been that the new estimate was the slow part. It is in none of the profiles.

**A short list.** With half of the racks absent at 95%, a dry run called 645 of 32,750 changes blocked, and none dark. Each refusal for full static links takes two whole estimates, so the rest had not had their first turn when its patience ended.
It now waits for that turn, and so that case ends as `too_long`. Refusing from the kept loads would be quicker, but would also slow real drains whose changes fit.

**A false alarm.** The benchmark crashed the planner on duplex fabrics. It had committed a one-way ring, which such switches cannot hold.

**On real processes.** A cluster of 4,096 ToRs with one absent had 49,140 loaded circuits, on a busy machine. In three runs, a drain's dry run took at most 0.5 s, and that of moving every circuit 1.0 to 2.9 s.
A drain and a small schedule then took exactly the 4,095 and 126 circuits that had been listed.

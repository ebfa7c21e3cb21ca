# What a circuit is worth

## The problem

On anything but a few clean hot pairs, 0.3.0 did worse than 48 rotors and no controller. At 512 ToRs a steady all-to-all dropped
41% against 28%, and lit 186,000 circuits for demand that never changed. Pairs of 45 Gb/s beside full rotors dropped 7% with every
port free. Two sets of pairs that took turns had 7% of their bytes on circuits.

Reading the code gave three causes, and no fourth turned up later.

1. The bar was half a link whatever the other spines were doing.
2. A report kept its 48 heaviest pairs by rate plus backlog. A pair with a circuit has no backlog, so it fell off the list, was read
   as idle, and lost the circuit.
3. A pair's worth was its rate at that instant, though a circuit planned now lights 12 ms later.

## The rule

A circuit is worth what it is expected to carry once lit: a rate, times a share of the time. It is wanted if that is over a bar,
and the bar falls with the load that planned circuits leave on the rotors and static spines.

| 512 ToRs, rehearsed | 0.3.0 | First version of the rule |
|---|---|---|
| `alltoall` | 40.9% dropped, 186,000 lit | 24.6%, 8,389 |
| `warm` | 7.0% dropped | None |
| `flap`, periods of 8 to 60 ms | Direct share 0.07 at 24 ms | 0.91 to 0.95 |
| One sender, 200 peers | Relit every 30 ms | 16 circuits, once |
| `collective`, p50 and p99 | 240, 245 ms | 159, 187 |
| `drift`, `squeeze`, `shift`: p99 | 12.23, 12.87, 12.12 | 12.23, 12.94, 12.12 |

## Choices inside it

These were settled by arithmetic on the patterns before any was built.

| Question | Rejected | Why |
|---|---|---|
| When does the bar fall? | Only once a ToR drops or queues | On `warm`, 12 ms of excess is 0.2% of the bytes, and the target is 0.1%. The bar must already be under 45 Gb/s at 40% load |
| Which load? | Traffic without a *lit* circuit | Every burst of hot pairs would then look like congestion, and buy circuits for the tail of light pairs. So the load is taken after planning, when no need is left in the queue |
| Who sets it? | The sender alone | It cannot see a receiver that 400 light senders swamp. The price is that rows name pairs from a 64th of a link, not an eighth |
| What shape? | The square of the room left | It puts `squeeze`'s bar at 9 Gb/s, under its tail's 10. A line that reaches zero at 85% gives 16 |
| Even traffic at 64 ToRs is 32 Gb/s a pair | A bar that ignores direct slots | It rewires at 55% load, to save one hop and no detour |
| How is backlog used? | Added to the rate, as before | With a low bar, a pair of 98 Gb/s that waits for its circuit would want a second. And waiting pairs would always outrank served ones. Backlog now only lowers the bar |
| Where are pauses noticed? | In the planner | An 8 ms flap at 4,096 ToRs is 12 million changes a second. At the ToR it becomes constant demand, and no reports at all |
| One averaged rate for a pair that pauses? | | 300 Gb/s for 40% of the time wants three circuits worth 40, not one and a bit. Hence the separate share |

## The search

`bench/search` draws small fabrics, dark times from 0.1 to 200 ms and mixes of traffic. A seed fails if `adaptive` drops half a point
more, or finishes flows 3% later, than a rival. The fixed wiring is the exact best for the whole trace, so it knows the future; here
each of its circuits lit no sooner than its pair's first byte allowed. Seeds 1 to 240:

| Version | Behind `greedy` | Behind `none` | Behind the fixed wiring | Mean dropped | Kept |
|---|---|---|---|---|---|
| The rule | 7 | 0 | 39 | 4.03% | |
| Gain 10%, charge 5%, always | 6 | 0 | 37 | 4.03% | No: it thrashes on `overload` |
| Gain 80%, charge 50%, always | 6 | 0 | 44 | 4.07% | No |
| Margins that grow when needs are short | 8 | 0 | 39 | | No: among bursts, a need that lasts was never met |
| Margins that shrink while demand holds | 7 | 0 | 34 | 3.99% | Yes |
| And chains for light pairs then | 6 | 0 | 32 | 3.99% | Yes |
| And young circuits shift without limit, with eight times the search | 6 | 0 | 31 | 3.98% | No |
| Flows count a quarter while the buffer is full | 9, as without | 0 | 35, as without | 4.06% against 4.00% | No |

Other parts changed between these runs, which moves a count by two or three.

The target, never behind, is missed. What remains is of four kinds.

- **Needs that last under three flight times.** Hindsight keeps the few pairs that live long, and gains up to 6 points. `greedy` gains up
  to 3, because it never shifts a busy circuit.
- **Flows beside streams.** A flow fills any circuit, so it holds ports that a dropping stream needs more. The discount above helped those
  seeds (4.1 points to 2.4, and 2.8 to 1.2), but flows then finished up to 10% later than under `greedy`. It also took a stream that had
  just started for a flow, which cost one seed 9 points. Queue depth does not tell the two apart.
- **p50 against p99.** A wiring that serves a few pairs to the end has the better p50 on a collective, by up to 14%.
- **Phases that need different shares.** Worth is a mean over time, but drops happen in the phase that has too few circuits.

## A collective at 4,096 ToRs

The rule was settled at 512 ToRs. At 4,096 the same collective finished later than with 48 rotors, whose p50 and p99 are 189 and 192 ms.
No circuit was lit for its first 60 ms. With planning made free, 14 of a ToR's 16 were lit after 20, and fixed evidence or no learning changed
nothing, so the cause was the planner's time. There, 196,000 light pairs change their rates all the time, and it needed 50 ms to fill the ports.

| Each added to the last | p50, p99 in ms |
|---|---|
| At first | 226, 260 |
| Only a ToR's newest row is entered, and a rate counts as changed at a quarter | 253, 260: trades then starved the review of the bars |
| Bars are reviewed before trades | 208, 232 |
| A row names only 24 light pairs | 198, 230 |
| All senders are reviewed at once (chosen) | 201, 225 |

It is still a loss. The first 25 ms go on rows that show 70 Gb/s a pair and then 30. The changes also cost something at 512 ToRs, where
133 and 172 ms became 156 and 175, against the rotors' 175 and 179.

## Wrong guesses

- I expected the failures to come from imperfect matchings, and planned an exact solver for cold starts. Most wirings were within 2% of
  full. On one seed both had all 1,024 circuits lit, and differed by 3 points through which pairs had direct rotor slots left.
- One return was first enough to expect a pair back. Among 32 ToRs pairs return by chance, and the direct share of brief hot spots fell
  from 0.779 to 0.770. Asking for three returns, or two bursts alike, gave 0.794.
- The late p99 of `collective` looked like a matching problem too. The circuits of finished flows were being freed 20 to 30 ms late,
  because a flow's rate is restless, and so its end was averaged.

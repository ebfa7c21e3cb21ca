# Room for a move

## What the old estimate missed

| Missed | How I knew | Now |
|---|---|---|
| A pair's static routes share links | A pair with 1,960 Gb/s of uplinks lost a fifth of 1,300 | The router gives the pair's routes, and the busiest link sets the rate |
| Rotor slots do not divide evenly | With 64 ToRs on 32 rotors, two senders of 900 Gb/s lost nothing, and of 1,000 lost 18 MB in 40 ms. Each reaches one relay in two slots, which has one onward: three shares of 64 fill a slot at about 950 | The pair is counted again by that ratio, from at most 64 relays |
| The ledger is a burst behind | On `squeeze`, a circuit was shifted at a receiver 1 ms after a 390 Gb/s pair began there | Loads at a ToR come from the newest rows. The board keeps each receiver's total |
| Buffer absorbs only a short loss | By reading | It counts only if the move lights the pair again |

These figures are the rate model's. They were not checked against the packet engine.

## When a move may go without room

| Option | Why or why not |
|---|---|
| After a deadline, as before | Turns a fabric that drops nothing into one that drops for good |
| Never | On a full fabric, light pairs would keep every port from heavy ones, and drops would rise |
| **If it gains, and the paths are over 90% full without it** | Waiting cannot make room there, and the move does |

At first each ToR had to be overfull by itself. A ring then took no port from light pairs, as a receiver with no room and no load is not overfull. A fabric that is overfull as a whole now admits any move that gains.

## What the estimate costs

The checks above took live `squeeze` from 17 ms at p99 to 24, and no rehearsal showed it, as their work was not counted. For each circuit that a swap shifts, they sampled 65 relays and read up to 16 rows.

| Option | Result |
|---|---|
| Settling most checks from the ledger's sums and the lit masks | Not kept. The ledger is a burst behind, which is the very error that the rows were brought in to cure, so nothing bounds it |
| A port's price as a lower bound on what its circuit carries | Not built. A pair that pauses is priced above its mean, so it is no bound |
| **Keeping the relays by distance, and reading the rows more cheaply** | The same answer for every input, so there is no safe side to prove |

Generated rotors are shifts, so adding one number to both ToRs changes nothing. That holds until a drain sets some ToR apart, and then each pair is sampled as before. The table is filled when the planner is built,
which is ahead of need. A receiver's rows are now prefetched together, and its own ports say which spines each sender has. The two changes were not counted apart; by the profile, the relays were about two thirds of the time gained.

| Instructions a need, `need_bench` at 1,024 ToRs under callgrind | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| 0.6.0 | 5,685 | 15,070 | 1,875 |
| With duplex links, cablings and the repacker | 6,018 | 16,059 | 2,021 |
| With this | 5,741 | 9,243 | 2,033 |
| And one test for plain equipment in place of several | 5,665 | 8,988 | 1,981 |

An instruction count is the same on a loaded machine, where timings of one build differed by half. `tests/e2e/test_planner_cost.py` holds these counts, and also the instructions for each unit of counted work.
On `squeeze` that was 307 in 0.6.0, against 167 on `drift`, so either limit would have caught this.

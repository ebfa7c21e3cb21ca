# Hosts hold back what the leader has no time for

## The problem

Past its limit, the leader lit fewer useful circuits, and brief pairs starved those that last. [Earlier attempts](overload.md) reordered or sifted the work inside the leader, and none gained live.

A live run showed why. At 1,024 ToRs, beside two pairs a ToR that last 8 to 14 ms, the planner's thread used half a core, of 9.5 in all. Switch agents, hosts and the five forecasters used the rest, and 90% of the circuits were lit in vain.
So work has to be shed before it becomes a row. Only a host can do that, and only a host knows a pair's age.

## Options

| Design | Verdict |
|---|---|
| Sift inside the planner | Not built. Storing a row costs about a third of a need, so four times the load leaves nothing |
| Sift on the leader's loop | [Tried before](paths/admission.patch). It spares only the planner |
| Each host steers by the retarget times that it sees | Not built. It needs no message, but cannot tell a late leader from scarce ports, and a host of one ToR has few samples |
| Always hold back pairs that will probably end first | Not built. It costs lasting pairs 14 ms even where the wasted circuits cost nothing |
| **The leader measures its lateness, and sends a delay and a rate of credits. Hosts choose the pairs** | Kept |

[The manual](../docs/internals/planning.md#overload) has the rule. Both of its ages come from one histogram of the host's pair lengths. If most pairs last, both are zero. So a ration that noise has caused does nothing to ordinary traffic.

## Results

All are single runs. Rehearsals have [the new charges](rehearsal-costs.md#charging-what-planning-costs).

`bench/overload/overload.py --seed 11`: 256 ToRs, a planner 50 times too slow, and pairs of 20 to 40 ms. *Before* is the older program, slowed to the same peak.

| Thousands of needs a second | 43 | 86 | 171 |
|---|---|---|---|
| Useful circuits before, thousands a second | 39.2 | 18.2 | 8.1 |
| **After** | 38.9 | 36.1, or 93% | 36.4, or 94% |
| Lasting pairs' p99 before, ms | 19 | 169 | Never |
| After | 19 | 19 | 19 |

With pauses of up to 10 ms between pairs, the peak is 31.8, and two and four times that load give 35.4 and 35.3. Lasting pairs then have a p99 of 59 ms.
With the same slow planner at 1,024 ToRs, 166 thousand offered gave 28, or 72% of the peak at 256. Lasting pairs, their successors and the rows' refreshes take the rest.

| At the planner's true speed | Lasting pairs |
|---|---|
| 16,384 ToRs, 3.5 million needs a second of 40 to 80 ms; fast engine | All that last 150 ms are lit within 100. Their p99 is 39 ms |
| 8,192 ToRs, 1.5 million, with pauses of up to 4 ms between pairs | p50 17 ms, and **p99 105** |
| 1,024 ToRs, six pairs a ToR of 8 to 14 ms; fast engine | p99 11.7 ms. Without a ration, a third were never lit |
| The same live, with `--control-only`, at a load average over 100 | p99 15.9 ms, with no election |
| The same rehearsed, with pauses of up to 4 ms | **p99 27 ms** |
| The same live, with emulated traffic and no pauses | Not measured. In two runs the cluster got about six cores, traffic came up to 0.7 s late, and 70% were never lit. The older program had over eight, and missed 11% |

**The best of these figures rest on succession.** In the traces without pauses, a lasting pair begins just as another ends, and a host names such a pair at once. Jobs that make one transfer after another do behave so, but other traffic does not.
Without that hint, a lasting pair looks like a brief one until it has outlived them, which takes 14 ms, and its circuit then takes 11. A p99 of 20 ms would need a circuit for over 90% of the brief pairs too, half a million a second.

With hops of 5 ms and pairs of 20 to 30 ms, the leader lit 21,300 circuits a second, of which 1,250 were useful. It now lights 1,440, with as many useful. **That has a price:** lasting pairs wait 56 ms in place of 27.

## What each change gained

Thousands of useful circuits a second on seed 1, each with those above it.

| Offered | About 90 | About 175 | 165, at 1,024 ToRs |
|---|---|---|---|
| Credits, with any time in which the planner is behind counted as a wait | 17.4 | 13.5 | |
| The wait of the oldest row in line, in its place | 31.5 | 12.5 | |
| The end of a pair waits for the ToR's next row | 33.7 | 13.4 | 6.7 |
| No look at the links under a ration; credits start nearly empty; no cut while a queue shrinks | 34.0 | 33.0 | 24.1 |
| A pair that can share a row with another's end is first to get a credit | 36.3 | 36.3 | 28.1 |
| Not kept: needs may be two fifths of a period late, not half | 35.1 | 35.2 | 28.4 |

## What failed, and wrong guesses

- I took a planner that is behind for one that is late. It is most efficient when it is always a little behind, as the advisers then give way.
- One step of the link watch took 15,000 units, or 45 ms of the slowed planner, and the credits collapsed after each.
- Six credits saved up at each of 1,024 ToRs were 160 ms of work. Credits were also kept as a time, so that cutting their rate handed out more at once.
- With flapping pairs no row waited, yet a third of the lasting pairs were never lit. The hold-down had passed every need to the advisers, and the queue stood there. That now counts as a wait.
- At 8,192 ToRs the queue stood before the planner, in the reading of rows. It lit 750,000 circuits a second, a fifth of them useful, and lasting pairs had a p99 of 215 ms. With the rows' age counted, it lights 1,140,000, and 95% are useful.
- Giving the front more time after a long review broke the limit that `work_per_stage` sets, and was dropped.
- At first a new leader lifted the ration, and a starved cluster had one election after another. It now keeps one if its first rows are partial. Only a unit test covers that.

## Operators' changes

Traffic that is held back counts in its row's remainder, which room checks take to be evenly spread. It may not be. So such a row is marked as partial, and the record of peaks counts as incomplete for five seconds after the last.
The ration is lifted while a change waits. A change that stays blocked therefore leaves the leader as unprotected as it was before.

## What stands in the way

- Overload by pairs that last is not helped. `squeeze` at 16,384 ToRs rehearses with a p50 of 23 ms and a p99 of 58, with or without the placer. One thread is too slow for it.
- The first 50 to 100 ms of an overload go unrationed, and so do as many each time that a ration lapses.
- Without a ration, circuits are still built for pairs that will probably end first.
- Hosts still meter every pair.

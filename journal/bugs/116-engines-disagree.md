# 116. The rate model and the packet engine disagree (open)

**Found by** a model that tested rehearsal. The manual knew of the misses on random fabrics.

**How it showed.** `crosscheck` disagreed on over four in ten incasts, fan-outs, groups and chains. On one fabric the packets' own answer moved by 46% with the order of the rows.

**The packet engine is mended.** Rows that began together started in the order of the file, which also picked each row's first turn. Idle static uplinks took turns, and could stay in step
with streams of equal rates, so that every packet got its direct link. Such rows are now sorted, and an idle static uplink is drawn by lot. Sorting alone would have made one lucky order the only answer.
`GivesTheSameAnswerForRowsInAnyOrder` in `tests/packet/engine_test.cpp` holds it. Of 1,200 random fabrics, 19 now miss, where 18 did.

**The model is closer, but not close.** On the same 434 inputs:

| | Disagree | In completion time, drops or delivered bytes | Completion | Drops | Delivered |
|---|---|---|---|---|---|
| Release 0.5.0 | 204 | 67 | 44 | 27 | 3 |
| [Flows served from what their sources sent](../flows-at-the-receiver.md) | 196 | 47 | 30 | 23 | 1 |

A second design counted flows that a receiver's servers hold back under the paths that their source chose, and not under those with room. On 306 of the inputs both disagreed on 138,
and it missed the rotors' total on 69 against 62. It was dropped.

**Third design.** The commonest cause was that a flow's packets take a static uplink while the rotors are dark, which is 12% of the time. Sources now do so too. A receiver that holds flows back
counts them under the paths of an even sender, and no longer as if all its links were full. On 400 seeds that had not been looked at, with the other fixes of that day:

| | Disagree | In completion time, drops or delivered bytes | Rotors' total | Static | Circuits |
|---|---|---|---|---|---|
| Before | 180 | 50 | 81 | 117 | 33 |
| After | 153 | 42 | 37 | 86 | 25 |

**What is left.**

- When servers are the limit, packets take whichever uplink is free, and so leave circuits and direct slots idle. The model fills those first.
- A path with 1 to 5% of the bytes must be within 5% of itself, which is finer than the rules above.
- Where flows and streams mix in a group, packets drop more.
- On incasts of uneven flows the packet engine's median is up to three times the model's, which is that of equal shares. Waking the ToRs in random order at each slot did not change that, and was dropped.
- At sizes whose slots do not divide evenly, a receiver at 85 to 95% of its rotors gets up to 5% too much. The 132-ToR case was not looked at.

**Tests.** In `tests/e2e/test_crosscheck.py`, `test_flows_into_slow_servers_take_the_same_paths_in_both_engines` and `test_a_flow_from_slow_servers_takes_static_spines_while_rotors_are_dark` now pass, and
`test_flows_from_slow_servers_leave_as_much_to_circuits_in_both_engines` is expected to fail. `AtUnevenSizesDeliversWhatPacketsDo` bounds the last gap.

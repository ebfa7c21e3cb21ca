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

**What is known.** Most misses are in the split between paths. A flow's packets seem to take a static uplink whenever no rotor is free: three flows into slow servers put 12% there, about the rotors' dark share,
where the model has 36%. When the source is the limit, the model puts nothing there. Median times miss most on incasts of uneven flows, where the model is up to 73% too fast; the cause was not found.
At sizes whose slots do not divide evenly, a receiver at 85 to 95% of its rotors gets up to 5% too much. The 132-ToR case was not looked at.

**To try next.** Have the link model pace sources to their receivers, and give flows the static spines during the rotors' dark time. The recounting of paths at the receiver could then go.

**Tests.** `test_flows_into_slow_servers_take_the_same_paths_in_both_engines` in `tests/e2e/test_crosscheck.py` is expected to fail. `AtUnevenSizesDeliversWhatPacketsDo` bounds the last gap.

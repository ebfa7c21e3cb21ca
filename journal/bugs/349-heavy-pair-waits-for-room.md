# 349. A heavy pair waited for room for as long as it dropped

**Found by** a model that tested the planner under load.

**How it showed.** 32 ToRs each spread 2,800 Gb/s and sent 45 Gb/s to 16 peers. A new pair of 1,600 Gb/s got 0 to 2 of its 16 circuits, and about 290 Gb/s were dropped while it lasted.

**Cause.** Since the fix of 58, a move without room went ahead only if the evicted pair's own paths were overfull without it. A light pair with a circuit has nothing on its paths, so they never are. What the gaining pair lost by waiting counted for nothing.

**Fix.** A move that is overdue also goes ahead if the pair that gains overflows: by the estimate of its routes, or because its sender reports standing queues. An operator's move must still fit on each static and rotor link.

**What failed.** The estimate alone left 7 circuits out at 3,100 Gb/s spread, with 330 Gb/s dropped. It put the sender at 89%, while its queues stood. Counting 90% as overflow changed nothing.

| Rehearsal, 1 s of the pair | Dropped before | After | `fixed_waves` |
|---|---|---|---|
| 32 ToRs, 2,800 spread | 35.6 GB | 8.0 | 8.0 |
| 64 ToRs, 2,840 | 93.6 | 20.6 | 20.3 |
| 32 ToRs, 3,100 | 67.3 | 34.9 | 34.9 |

**Cost.** The evicted pairs may drop instead. One of 36 cases got worse: at 128 ToRs, 2,800 spread and a pair of 500 Gb/s, 3.3 Gb/s are dropped where 0.3 were.

**Test.** `tests/e2e/test_full_rotors.py`.

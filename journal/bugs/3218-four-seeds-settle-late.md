# 3218. Four fault seeds of 50,000 had not settled after a second

**Found by** `fault_sim --first 700001 --seeds 50000`. No other check failed.

| Seed | What was left a second after the faults, or after the last schedule | Cause |
|---|---|---|
| 700493 | The removal of a circuit waited 0.87 s for room | The leader had an old row of demand: [3232](3232-a-replica-missed-updates-unnoticed.md) |
| 711388 | Circuits still moved and rested | The survey that had been added for [3047](3047-dry-run-losses-beside-relays.md), which also failed seed 2820. How it held them up was not found |
| 741860 | A change was left, and the log showed no stage after the last fault | Likewise |
| 748474 | A replica was just elected, and waited for the voters to store its log | An emptied voter could never catch up: [3230](3230-no-catching-up-after-eight-power-cuts.md) |

**Wrong guesses.** That the first waited for a peak to be forgotten. That takes five leases, or 165 ms there. Nor did it help to repeat the survey once the traffic had ended. Printing the planner's rows showed a ToR that still sent 347 Gb/s, long after the last flow.

**Fix and cost.** The survey is undone, so 3047 is open again. The other two have their own entries. The 50,000 seeds were not run again.

**Test.** `test_a_cluster_settles_within_a_second_of_its_last_fault`, in `tests/e2e/test_failing_seeds.py`, runs the first seed and the last. Both failed first.

# 2814. `status` missed a mild overload

**Found by** a model that [slowed the planner](../promises-of-0.7.0.md#overload-on-real-processes). It lit a fifth of its usual circuits, and no status said `overloaded`.

**Cause.** The planner had to be behind for over half of the time. But one that is too slow skips the demand that has passed meanwhile, and so was behind in only a quarter of its turns.

**Fix.** After each spell the count goes on rising for four times as long, up to 50 ms. So frequent spells add up, and a rare long burst does not.

**Cost.** The trouble ends up to 50 ms later.

**Test.** `OverloadWatch.*`, which was not run on the old code.

## The elections

They came in three of five runs at a load average of 135, with a timeout of 30 ms, and with no run at full speed beside them. Two later runs at a load average of 62 had none.
So the question is whether the leader's loop ever waits for the planner's thread.

**It did, in one place.** Once 65,536 rows had come during one turn of the planner, the loop waited for that turn to end, and then took all the rows in itself. At 4,096 ToRs whose demand all changes, that is a turn of 160 ms.

**Fix.** Past that many rows, each ToR keeps only its last, in its place among the other inputs. The loop still waits after 65,536 inputs that are not rows, which takes a planner that has hung.

**Cost.** A planner that is so far behind misses peaks that lasted less than its turn.

**Tests.** `HeldThreadedPlanner.NeverKeepsItsCallerWaiting...` and `PlannerNews.KeepsEachTorsLastRowInItsPlace`. Neither was run on the old code.

**Those three runs** had 256 ToRs, which send too few rows for that. Otherwise the two threads share only a lock that is not held during a turn, and the test shows the loop going on while the thread stands still.
The timer that slowed the thread also stopped it under that lock, and at that load the machine alone causes elections. Neither is overload of the planner.

# 625. A drain that undid a schedule's last step aborted the rehearsal

**Found by** a model that tested the equipment, in 2 of 300 random mixes of schedules, drains and faults.

**Cause.** If a drain removes a scheduled circuit before all of them are lit, the schedule ends as `replaced`, which is right. But the runner dated from when only a second schedule could do that.
It wrote no results, and said "another schedule took the place of this one". The fast engine said that the controller had rejected the schedule, and exited 2.

**Fix.** Both engines finish, and warn that the switches never held the whole schedule, which also fails that candidate in `compare`.

**Test.** `test_a_drain_that_undoes_the_last_step_leaves_results_and_a_warning`.

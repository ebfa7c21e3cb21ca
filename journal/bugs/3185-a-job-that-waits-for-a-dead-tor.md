# 3185. A job that waited for a dead ToR spoiled the whole rehearsal

**Found by** a model that tested the fixes of bugs 3043 and 3171.

**How it showed.** `rehearse --from` exited 1, called its record incomplete, and wrote no `jobs.csv`, even for the jobs that had ended.

**Cause.** A flow to a dead ToR never ends, so the rows after it never start. The check of the record compared the accepted bytes with the whole trace, and not with the trace as it was played.

**Fix.** It takes the played trace. The job is unfinished, and a warning gives the bytes that never started. That warning fails `compare`, as the incomplete record did.

**Cost.** None.

**Test.** `test_a_job_that_waits_for_a_dead_tor_is_unfinished` in `tests/e2e/test_recorded_state.py`, seen to fail first.

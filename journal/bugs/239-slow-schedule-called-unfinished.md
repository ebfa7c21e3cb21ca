# 239. A sound schedule failed as unfinished if its switches needed over 12 s

**Found by** a model that tested the rehearsal commands.

**How it showed.** With `reconfiguration_us = 8000000`, two steps need 16 s. `compare` ended the run at 12.4 s.

**Cause.** The run gave up 12 s after the last byte or step, whatever the dark time.

**Fix.** The wait starts again when the last stage that the switches applied will be lit. Only as many stages count as the schedule and drains could need, so a port that fails for ever cannot hold the run.

**Cost.** None.

**Test.** `test_a_schedule_is_given_the_time_that_its_switches_need` in `tests/e2e/test_true_verdicts.py`.

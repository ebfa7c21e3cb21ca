# 675. `cluster restart` stopped at a host of absent ToRs

**Found by** a model that tested the core.

**How it showed.** A fabric had `absent_tors`, whose host was off. `cluster restart` waited for that host, failed, and left any later one with its old settings.

**Cause.** The command waited for no drained process, but still tried to restart each. The manual said to name the others. That was bearable while a drain was brief, but racks can be absent for months.

**Fix.** It leaves out each host or switch that is drained and does not answer, and says so. Such a process reads the new files when it starts. One that the command names by itself is still waited for.

**Test.** `test_a_process_that_is_drained_and_off_is_left_out_unless_it_is_named` in `tests/e2e/test_restart_traffic.py`.

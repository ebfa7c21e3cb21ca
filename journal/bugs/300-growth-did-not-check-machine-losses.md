# 300. A growth could leave a cluster unable to lose a machine

**Found by** a model that fixed bug 245, by reading.

**How it showed.** A cluster on 17 machines, with a wiring of the operator's own, accepted a growth from 16 ToRs to 64. Losing one host's machine would then have left pairs of other ToRs with no path.

**Cause.** A growth changes the wiring and each host's range of ToRs, and only `cluster init` and `cluster split` tried the loss of each machine.

**Fix.** `fabric apply` and the HTTP API refuse a growth if a machine that the paths can do without now would then be needed. A placement that is already unsafe may still grow.

**Cost.** On several machines, the larger wiring is built once more, and paths are counted for each machine, as in `init`.

**Test.** `test_a_growth_must_survive_the_loss_of_each_machine` in `tests/e2e/test_machines.py`.

# 308. `down` said that nothing was running while the cluster ran on several machines

**Found by** a model, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** Five machines ran `cluster serve --data DATA`. In the cluster's folder, `down` printed "Nothing is running" and exited 0.

**Cause.** It looked only for a supervisor's lock in that folder. The lock is in `DATA`, on each machine.

**Fix.** With no lock to find and no `--data`, it asks the cluster's processes. If one answers, it names that one, says how to stop it, and exits 1.
A process that is paused or out of reach cannot answer, so the old message still speaks only of the folder.

**Cost.** Up to a second or so where machines are silent. A script that stops one machine of a running cluster, and may find it stopped already, must give `--data`.

**Test.** `test_down_does_not_say_that_nothing_runs_while_the_machines_do` in `tests/e2e/test_recovery_on_machines.py`.

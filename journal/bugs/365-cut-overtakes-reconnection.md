# 365. A process that was cut off and reconnected while it did not run stayed cut off

**Found by** a model that looked for the replica of bug 30 that did not come back.

**How it showed.** A paused replica got `SIGRTMIN+1`, `SIGRTMIN+2` and `SIGCONT`. In 12 tries of 65 it was then cut off until the next `SIGRTMIN+2`. A process that is starved waits for its signals in the same way.

**Cause.** Any thread could run the handlers. Two threads took one signal each, and the second overtook the first.

**Fix.** Every thread blocks the real-time signals, and the loop reads them from one `signalfd`. So one that comes before the process is ready waits too, where it killed a process that no supervisor had started.

**Cost.** None. The kernel keeps no order between two waiting signals but that of their numbers, so a process that gets both ends up connected.

**Wrong guess.** The first search looked for the replica under `missing`, and found nothing. It shows as "cut off".

**Test.** `test_a_replica_that_is_cut_off_and_reconnected_while_it_does_not_run_comes_back` in `tests/e2e/test_cluster_commands.py`.

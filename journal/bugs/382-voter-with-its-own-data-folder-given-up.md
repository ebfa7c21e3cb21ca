# 382. `force-resume` gave up an added voter whose data folder was not beside the others

**Found by** a model that tested the second fix of bug 260.

**How it showed.** Spare 3 ran with a `--data` folder of its own, and was made a voter from another machine's share. It was down when every other data folder was lost.
A bare `force-resume` founded an empty log, and a pin that had ended `done` was gone once 3 was added again.

**Cause.** The other processes on its machine looked for `controller-3` beside their own folders. Finding none counted as proof that it had no log.

**Fix.** Only witnesses rule out a silent controller: more than half of the demand-aware switches that remember a leader, or half with most voters. Without them, every silent
controller must be started or named. A look at a folder can add a refusal, and can never lift one. `status` and `up` use the same function, and print the command with those numbers.

**Not taken.**

- An exception for a cluster on one machine. A spare can be added from another copy of the folder there too.
- Naming every silent spare in every forced resume. That would also cover switches whose folders were put back from old copies, the limit that bug 260 states.
  But the commonest recovery, a power cut with one machine dead, would list all spares, and operators would learn to give them up unread.

**Cost.** After the loss of every data folder, the command is `force-resume 3 4` with the usual two spares. So it is for a new cluster that is started by force.

The scripts that first showed bugs 1 to 4, 6, 7, 9, 11 to 14, 16, 26, 49, 70, 77 to 83, 86 to 88 and 91 empty every folder and run the bare command, so 32 of them now stop at their set-up.
Copies that run the command which `status` prints pass, with the same checks. That is a high price for a rare case. An untried way to lower it is for each replica to note in its share that it has held a log,
wherever its data is. A writable share with no such note would then rule a spare out.

**Tests.** `test_nor_is_one_that_is_down_on_a_running_machine` in `tests/e2e/test_recovery_on_machines.py`, and `test_up_leaves_empty_replicas_running_...` in `tests/e2e/test_resuming.py`.

# 382. `force-resume` gave up an added voter whose data folder was not beside the others

**Found by** a model that tested the second fix of bug 260.

**How it showed.** Spare 3 ran with a `--data` folder of its own, and was made a voter from another machine's share. It was down when every other data folder was lost.
A bare `force-resume` founded an empty log, and a pin that had ended `done` was gone once 3 was added again.

**Cause.** The other processes on its machine looked for `controller-3` beside their own folders. Finding none counted as proof that it had no log.

**First fix.** Only witnesses rule out a silent controller: more than half of the demand-aware switches that remember a leader, or half with most voters. Without them, every silent
controller must be started or named. A look at a folder can add a refusal, and can never lift one. `status` and `up` use the same function, and print the command with those numbers.

**Not taken.**

- An exception for a cluster on one machine. A spare can be added from another copy of the folder there too.
- Naming every silent spare in every forced resume. That would also cover switches whose folders were put back from old copies, the limit that bug 260 states.
  But the commonest recovery, a power cut with one machine dead, would list all spares, and operators would learn to give them up unread.

**What that broke.** After the loss of every data folder, the command became `force-resume 3 4` even for a cluster that had never changed its replicas. So the runbook of 0.5.0 was refused,
and 32 of the scripts that first showed bugs 1 to 125 stopped at their set-up.

**Second fix.** The shares of the first voters are witnesses too. A replica with a log records in its share either that the members are the first voters, or that they have once been others.
Some first voter stores the first change (at first most were asked, which was [bug 413](413-given-up-shares-vouch.md)). So if every replica that answers is empty, all first voters have the first record and none has the second, no spare was ever a voter.

The first record holds its own inode and time of birth, so a copy from before a change proves nothing. Nor does a new share, or one that the replica cannot write.
Replicas report the record in their status, so `status` and `up` need no further question.

**Not taken.** Having each replica note only that it has itself held a log, and asking on the spare's machine. That takes a missing note as proof, which is this bug again once that machine has a new share.
Believing shares while a log is left: old logs beside new shares would write the first record afresh.

**What is taken on trust.** The shares mislead if all of them go back by a snapshot of the file system, or were written afresh by old logs that were then lost too. The look beside a process's folder still applies then.

**Cost.** One byte in a replica's status, and one small file in `founding`. After the loss of every data folder, spares must still be named if the replicas were ever changed, if a first voter is silent or its share is new or read-only,
or if no replica of this release has run with a log in them. So must they for a new cluster that is started by force.

**Tests.** `test_nor_is_one_that_is_down_on_a_running_machine`, `test_nor_is_one_that_only_shares_could_know_of` and the next in `tests/e2e/test_recovery_on_machines.py`,
and `test_up_leaves_empty_replicas_running_...` in `tests/e2e/test_resuming.py`.

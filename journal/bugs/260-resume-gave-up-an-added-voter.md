# 260. `force-resume` gave up an added voter that held the only log

**Found by** a model that tested the operator's tools.

**How it showed.** Replica 2 was replaced by 3. Then 0 and 1 lost their disks, and 3 was slow to boot. On the machine of 0, whose `cluster.toml` still had 3 as a spare,
`status` advised `force-resume 2`. That founded an empty log, which replaced that of 3.

**Cause.** The command took the voters from the local file, and empty replicas know only the founders.

**Fix.** The switches now keep the voters beside their count of changes. If that is above the count of the best log, each of those voters must answer or be named.
`status` says so first.

**Not taken.** Asking for every spare after every total loss, though most were never started. Going by the count alone was tried first: it asked for spares that had never run, and broke
the recovery in the scripts of bug 4. It remains for a switch whose file is from before this fix.

**Second fix.** That left a silent voter that nothing which answered remembered. On real processes, every data folder was lost but that of replica 3, whose machine ran with a file that had it as
a spare. The first fix took a running machine as proof that it held no voter, and an old log as proof that it knew the voters. Neither is assumed now.
The command asks the other processes on each silent spare's machine whether its folder has a log. If too few switches remember a leader, a spare must answer or be named
unless its machine finds none. So must one with a log, if nothing that answers remembers any change of voters. The look is on a thread of its own, since the disk may hang.

A spare is not passed over because a replica on its machine is named as gone: with few machines, that is just where its replacement runs.

That fix took a folder that it did not find as proof, and any that it found as a reason to refuse. Bugs 382 and 383 changed both.

**It came back in part.** The first fix of bug 382 had `status` print a command that named every doubtful controller, here `force-resume 2 3`. The tester's script runs what `status` prints, and lost the pin again.
The printed command now leaves out a voter that the switches remember, so it is refused until that voter runs or the operator adds its number.

**What is still taken on trust.** More than half of the switches, if they remember a leader; or half, with a majority of the voters. So the loss of one machine of three needs no more numbers than it did.
They mislead only if folders among them were put back from copies made before the change. Even then the voter is found, unless its machine is silent, its folder is not beside the others, or those copies remember an earlier change.
Asking for every spare with a log was tried, and broke the recovery in two scripts of bug 4, where a replica that the switches saw removed still has its folder.

**Cost.** Two bytes in each command to a switch, and in its file `generation`, whose earlier form is still read. If dead machines take most switches with them, or half and most voters, the command asks for
the numbers of their spares too.

**Tests.** `test_a_voter_that_only_the_switches_know_of_...` and the next three, in `tests/e2e/test_recovery_on_machines.py`.

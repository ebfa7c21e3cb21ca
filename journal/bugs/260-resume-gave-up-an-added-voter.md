# 260. `force-resume` gave up an added voter that held the only log

**Found by** a model that tested the operator's tools.

**How it showed.** Replica 2 was replaced by 3. Then 0 and 1 lost their disks, and 3 was slow to boot. On the machine of 0, whose `cluster.toml` still had 3 as a spare,
`status` advised `force-resume 2`. That founded an empty log, which replaced that of 3.

**Cause.** The command took the voters from the local file, and empty replicas know only the founders.

**Fix.** The switches now keep the voters beside their count of changes. If that is above the count of the best log, each of those voters must answer or be named.
`status` says so first. If no replica has a log and half of the switches remember none, the same goes for a spare whose machine is silent too.

**Not taken.** Asking for every spare after every total loss, though most were never started. Going by the count alone was tried first: it asked for spares that had never run, and broke
the recovery in the scripts of bug 4. It remains for a switch whose file is from before this fix.

**Still open.** If no replica or switch that answers remembers a change of voters, an added voter that is silent can be given up unnamed. On real processes: every data
folder was lost but that of replica 3, whose machine ran with a `cluster.toml` that had it as a spare. `force-resume 2` went ahead. The same goes by the code where
the replicas that answer have an old log. This can be told from the good case, as the log is on that machine's disk, but nothing asks a machine which logs it holds.
That fix has not been tried. `test_nor_is_one_that_is_down_on_a_running_machine` is expected to fail.

**Cost.** Two bytes in each command to a switch, and in its file `generation`, whose earlier form is still read.

**Test.** `test_a_voter_that_only_the_switches_know_of_...` and the next, in `tests/e2e/test_recovery_on_machines.py`.

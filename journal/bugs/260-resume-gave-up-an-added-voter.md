# 260. `force-resume` gave up an added voter that held the only log

**Found by** a model that tested the operator's tools.

**How it showed.** Replica 2 was replaced by 3. Then 0 and 1 lost their disks, and 3 was slow to boot. On the machine of 0, whose `cluster.toml` still had 3 as a spare,
`status` advised `force-resume 2`. That founded an empty log, which replaced that of 3.

**Cause.** The command took the voters from the local file, and empty replicas know only the founders.

**Fix.** It reads the switches' count of changes of voters. If one is above that of the best log, any silent controller may be a voter, and must be started or named.
`status` says so first. If no replica has a log and half of the switches remember none, the same goes for a spare whose machine is silent too.

**Not taken.** Asking for every spare after every total loss, though most were never started. Keeping the voters on the switches, which changes their file, and would only shorten the list.

**What remains.** Where no disk that answers knows of a change of voters, nothing tells an old log from the last, or a voter that is down on a running machine from a spare.

**Cost.** After a change of voters and the loss of their disks, spares that never ran must be named too. The refusal lists them.

**Test.** `test_a_voter_that_only_the_switches_know_of_...` and the next, in `tests/e2e/test_recovery_on_machines.py`.

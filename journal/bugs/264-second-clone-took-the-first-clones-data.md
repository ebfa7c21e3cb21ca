# 264. A second `cluster clone` took the state from the day of the first

**Found by** a model that tested the operator's tools.

**How it showed.** In a clone's folder, with the cluster running on other machines, `cluster clone` exited 0. The new cluster lacked every later pin and drain.

**Cause.** The folder keeps the data that the replicas' copies began from. Only a file lock told the command that the cluster had stopped, and it never asked whose data it read.

**Fix.** It refuses while any controller answers. It passes over data that no replica has run on, which names no cluster yet. It refuses another cluster's data, such as
what was gathered for the first clone.

**What the command cannot tell.** An old copy of the same cluster's data looks like the last, once the cluster has stopped. Take two clusters that were stopped and gathered alike.
One stays off. The other runs again, commits a pin and stops. The pin is only on the machines' disks, and no process is left to ask, so the command reads the same bytes and
meets the same silence in both. It must clone the first. The copy's age says nothing, as a cluster may be off for a year. Nor does the command look past `--data`
to other folders: naming one is how an operator chooses the data. The manual says to gather after the last stop, and to keep the old data until the clone has been checked.

**Cost.** A clone that has never run cannot be cloned: clone its source. After new credentials, `replica adopt` comes first.

**Test.** `test_a_clone_takes_only_the_data_of_its_own_stopped_cluster` in `tests/e2e/test_recovery_on_machines.py`.

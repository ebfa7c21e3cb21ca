# 252. A bare `force-resume` succeeded and elected nobody

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** Replica 0 was replaced by 3, and then every disk was lost. The command exited 0, and the replicas went on waiting for replica 0.

**Cause.** The command accounted only for the replicas that the cluster file starts. An empty or old log has other voters.

**Fix.** It also accounts for the voters of the log that it picks, and refuses with the number to add.

**Not taken.** Giving up such a voter unasked. The cluster file may be the one that is old, and the voter may hold writes.

**Cost.** One more word in the command.

**Test.** `test_force_resume_names_a_replaced_founder_...` in `tests/e2e/test_cluster_commands.py`.

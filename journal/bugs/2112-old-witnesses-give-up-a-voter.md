# 2112. The advised resume gave up an added voter that had the only log

**Found by** a model that tested the core.

**How it showed.** The first voters had lost their data, and the added one was slow to boot. The switches' folders, or the shares, were from before it was added. Nothing named it.

**Cause.** Enough switches were believed without a look at the shares. And a share that a snapshot has rolled back shows no trace of it.

**Fix.** Once most voters have lost the log, a silent controller must be named unless a process answers on its machine. Switches that know of no change of voters do not count if a share knows of one.

**Not taken.** Naming every spare after every loss, or each that has no replica beside it. The second was tried, and refused the runbook's bare command in three tests. On a machine that runs, the command can look into the spare's folder.

**Cost.** After the loss of most logs, `force-resume` needs the numbers of spares whose machines are silent. `status` prints them.

**Tests.** The last two cases of `tests/operator/forced_resume_test.cpp`.

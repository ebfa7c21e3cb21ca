# 3006. `backup` overwrote the only record of lost renewals

**Found by** a model that tested the operator's tools.

**How it showed.** The replicas were put back from a copy that lacked a renewal for a day. `backup` replaced the file that had it, and the job had a minute left.

**Cause.** A log that listed the backup's last record passed for one that had all of it. Renewals have no record.

**Fix.** That of 2106, whose runs count renewals. For a file of 0.7.0, the log must also remember its last id, unless it has begun to forget ids.

**Cost.** None.

**Test.** `Restores.ALogThatLacksOnlyRenewals...` in `tests/controller/restore_test.cpp`.

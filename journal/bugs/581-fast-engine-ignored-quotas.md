# 581. The fast engine acted on notices that a controller would refuse

**Found by** listing what the engine neither models nor refuses. With 4,100 jobs it told of no lost notice, where the full engine lost those of four jobs.

**Cause.** Notices went straight to the forecaster, and the quotas are kept by the log's ledger.

**Fix.** They pass through that ledger first.

**Test.** `test_notices_beyond_a_quota_are_lost_in_both_engines`.

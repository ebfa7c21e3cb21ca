# 2213. A drain's dry run missed what a moved reservation cost

**Found by** a model that tested the core.

**How it showed.** It said that nothing would drop, and 82 Gb/s did.

**Cause.** The drain was done before the job's new circuit was forced in, and the dry run stopped looking.

**Fix.** By bugs 2204 and 2212. The drain is done only once the job has moved, so the dry run follows the move. The errors of the estimate beside relays remain, as bug 3047.

**Cost.** None.

**Tests.** `JobBesideTraffic.ADryRunForeseesThatWaitAndWhatForcingCosts`.

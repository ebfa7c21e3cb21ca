# 2219. The renewals of dark jobs kept out a sound job's

**Found by** a model that tested the core.

**How it showed.** With 64 dark jobs under one credential, a lit job's renewals were `busy` until it ran out.

**Cause.** A renewal waits until every circuit is lit, and held one of the credential's 64 places meanwhile.

**Fix.** Renewals have places of their own, one for each job that can stand, and hold them only until they commit.

**Cost.** None.

**Tests.** `Reserving.TheWaitingRenewalsOfADarkJobKeepOutNoOther`.

# 338. A clone that was copied over data of 0.5.0 took the old tokens, and revoked its own operator

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** Until the clone had a leader, its replicas accepted the old cluster's tokens. Its leader then logged the old revocation of `operator` against the clone's own.

**Cause.** The `keyring` file of 0.5.0 names no cluster, so it was taken for the reader's. `replica adopt` removed it, and a copy over the folder did not.

**Fix.** A cluster whose authority a later release made has never run 0.5.0, so it ignores such a file. That covers the folders of spares and of every other process too.

**Cost.** None.

**Tests.** `test_a_clone_that_is_copied_over_its_data_...` in `tests/e2e/test_upgrade_from_0_5.py`, and `KeptStores.ReadsTheKeyringOfAnEarlierRelease`.

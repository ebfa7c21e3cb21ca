# 3010. A clone refuses its parent's backup if no request came before that

**Found by** a model that tested the operator's tools.

**How it shows.** The restore is `invalid`, as of another cluster. `--other-cluster` takes it, and such a backup holds no issued token.

**Cause.** A clone knows its parent's backups only by the requests that they share.

**Open.** The clone would have to record its parent's id. That has not been tried.

**Test.** `test_a_clone_takes_a_backup_from_before_any_request` in `tests/e2e/test_backups.py`, an expected failure.

# 34. A clone took the old cluster's tokens

**Found by** a model that tested access and files.

**How it showed.** After a rotation and a clone, the clone refused its own `operator.pem` as revoked, and accepted every token of the old cluster. An adopted
folder did the same.

**Cause.** The keyring is part of the log, which both commands carry over whole.

**Fix.** The keyring names its cluster, and a leader that finds another's logs a fresh one before it serves. Until then no replica accepts the old one. [A
revocation that holds everywhere](../revocation.md) has the options.

**Cost.** One more entry when a log first gets a leader. Named credentials must be issued again in a clone. A clone that 0.5.0 made cannot be told from any
other log, and keeps its list.

**Tests.** `test_a_cluster_made_from_anothers_log_has_only_its_own_credentials` in `tests/e2e/test_revocation.py`.

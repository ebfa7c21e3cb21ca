# 38. A full disk made a replica forget a revocation

**Found by** a model that tested access and files.

**How it showed.** The log is written in place, so it went on working, but the keyring file could not be replaced. Restarted with no leader, the replica took
the revoked token.

**Cause.** The write was tried once, and the log is not applied until there is a leader.

**Fix.** At boot a replica also refuses what the unapplied entries of its log revoke, until it has caught up. The write is tried until it succeeds, and
neighbours tell a restarted replica too. Waiting for a majority of files was the first plan, but leaves this very replica wrong: see [A revocation that holds
everywhere](../revocation.md).

**Cost.** A replica decodes its unapplied entries once more at boot. A revocation that never commits holds at that replica until it has a leader.

**Tests.** `test_a_replica_that_could_not_keep_a_revocation_finds_it_in_its_log` in `tests/e2e/test_revocation.py`, and
`KeptStores.AWriteThatFailsIsTriedAgain`.

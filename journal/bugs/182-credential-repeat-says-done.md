# 182. On a clone, a repeated change of credentials said `done` and did nothing

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A set-up script with request ids was run again on a clone. `credential revoke scheduler` exited 0, and the scheduler's token worked.

**Cause.** A clone forgets the keyring and keeps the request ids. A known id was answered `done` without a look at the keyring.

**Fix.** The answer is `replaced` if the revoked name or process is accepted, or if the new token is neither listed nor revoked. Over HTTP, each replica makes another token for one request,
so the replica that was asked still answers `done`, with no token, if the name has an issued one.

**Not taken.** Binding the id to the cluster, so that the repeat is carried out. A repeat across an upgrade from 0.5.0 would then act twice.

**Cost.** The repeat of a revocation whose name has been issued again is now `replaced` too.

**Test.** `test_on_a_clone_the_repeat_of_a_change_of_credentials_says_that_it_does_not_hold`.

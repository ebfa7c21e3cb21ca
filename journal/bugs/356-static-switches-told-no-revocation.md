# 356. A revocation that only static or rotor switches or gateways remembered did not reach a new log

**Found by** a model that tested the operator's tools.

**How it showed.** Every other data folder was lost. After `force-resume` and `restore`, a token that had been revoked since the backup worked.

**Cause.** Revocations went back only to controllers and collectors, and these processes are connected to neither.

**Fix.** They go back along every connection by which the keyring comes, so they reach a replica through a ToR host or a demand-aware switch. Nothing can be granted that way.

**Cost.** Once a credential has changed, the keyring crosses each such connection in both directions when it opens.

**Test.** `test_a_static_switch_tells_a_new_log_of_a_revocation` in `tests/e2e/test_kept_keyrings.py`.

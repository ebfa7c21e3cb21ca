# 39. A removed replica took revoked tokens

**Found by** a model that tested access and files.

**How it showed.** A removed replica that still ran passed a revoked scheduler's withdrawal to the others, and the job's notices were gone.

**Cause.** It learnt of changes only from the log, and passed notices on under its own key with no word of who had asked.

**Fix.** Replicas tell each other the keyring, members or not. Notices carry the credential that asked, and the replica that takes them judges it.

**Cost.** None.

**Tests.** `test_a_removed_replica_goes_on_hearing_of_revocations` and `test_a_cut_off_replica_cannot_pass_on_the_withdrawal_of_a_revoked_token` in
`tests/e2e/test_revocation.py`.

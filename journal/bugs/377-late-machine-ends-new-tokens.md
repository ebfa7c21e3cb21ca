# 377. A machine that returned with an old keyring ended every token of a new log

**Found by** a model that tested the fix of 302, which caused it.

**How it showed.** After 1,040 rotations, four machines of five lost their data while the fifth was off. The new log issued `ana` and revoked `operator`. When the fifth returned, `ana` ended, and no operator was left.

**Cause.** A log that lacks forgotten revocations ended every token, however late it was made.

**Fix.** The leader spares a token whose issue or rotation the history dates after the last forgotten revocation, as a restore does.

**Cost.** That rests on the leaders' dates. A token that was made over 512 requests before the machine returns still ends. Processes refuse all tokens for the moment until the leader has logged what it heard.

**Test.** `test_a_process_that_returns_with_forgotten_revocations_...` in `tests/e2e/test_credential_recovery.py`.

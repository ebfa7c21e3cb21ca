# 378. A folder that adopted its log back accepted a key that it had rotated away, if a resume was forced meanwhile

**Found by** a model that tested the fix of 346, which missed it.

**How it showed.** `operator` was rotated in folder A. Folder B adopted the log, and forced a resume. When A adopted it back, the old `operator.pem` worked.

**Cause.** A rotation that a log lacks after a forced resume counts as lost, so that its name keeps a token. An adopted log lacks them all.

**Fix.** In a keyring that is read back from `former-keyrings/`, each rotation counts as a plain revocation.

**Cost.** None.

**Test.** `test_a_folder_that_adopts_its_log_back_...` in `tests/e2e/test_credential_recovery.py`, with a forced resume.

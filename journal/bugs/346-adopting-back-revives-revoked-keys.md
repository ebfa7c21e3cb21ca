# 346. A folder that adopted its log back accepted its revoked keys, even after a restore

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** `operator` was revoked in folder A. Folder B adopted the data and issued a credential, and A then adopted the data back. A's revoked `operator.pem` worked. A restore of A's backup brought back neither the revocation nor A's tokens.

**Cause.** Each process has one `keyring` file, and B's replaced A's. A restore left out the credentials of a backup whose requests the log had, though an adoption starts the credentials afresh.

**Fix.** Another cluster's keyring is moved to `former-keyrings/` in the data folder, where that cluster finds it on its return. A restore merges the keyring of every backup that names this cluster.
For a backup that the log follows, it draws no conclusion from a token that the backup lacks.

**Cost.** One small file for each cluster that a data folder has served, and one read before each write of the keyring. No format changed.

**Test.** `test_a_folder_that_adopts_its_log_back_...` in `tests/e2e/test_credential_recovery.py`.

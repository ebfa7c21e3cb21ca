# 49. A growth or a restore worked, and exited 1

**Found by** a model that tested access and files.

**How it showed.** With `operator` revoked, `fabric apply` grew the cluster, waited two minutes, and said that the credential was revoked. A restore into empty
replicas failed after taking effect.

**Cause.** The growth loaded the folder again, and dropped the token. The restore brought back a keyring without the credential that asked, and the replica
hung up before it answered.

**Fix.** The token is kept. A client with an open restore stays connected until it has its answer, though it can ask nothing more. If the new log has learnt
that every operator it knew is revoked, `restore` shows a replica's key from the folder.

**Cost.** A restore first reads the list of credentials.

**Tests.** `test_every_command_works_once_the_folders_credentials_are_revoked_and_deleted` and `test_a_restore_reports_success_after_the_operator_was_rotated`
in `tests/e2e/test_revocation.py`.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.

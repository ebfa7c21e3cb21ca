# 329. A command called a new cluster's own token revoked

**Found by** a model that tested starved machines.

**How it showed.** `status --token-file credentials/viewer.token` on a new cluster said "this credential has been revoked, or was never issued".

**Cause.** The tokens that a folder begins with are only for HTTP. The keyring has no key of theirs, so a replica cannot tell one from a stranger's.

**Fix.** If the refused token is in one of the folder's files, `status`, `ping`, the notices and every request say so, and what to do.

**Not taken.** Showing the `.pem` file in its place. A command cannot tell an original token from an issued one that was copied over it, so a revoked token would seem to work, under another's name.

**Cost.** None.

**Test.** `test_a_command_says_why_a_token_that_the_folder_began_with_is_refused` in `tests/e2e/test_cluster_commands.py`.

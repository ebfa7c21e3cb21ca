# 352. After a rotation, a new token in the folder's file leaves the old one working (open)

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** `viewer` was rotated, and its token copied over `viewer.token`. A new token in that file then got 401, and the rotated one went on working.

**Cause.** A rotation moves a credential into the log, and revokes whatever its file holds. The manual offered the edit with no such limit.

**Fix.** None. The manual now gives the limit. Two designs were judged by reading, and not built:

- Taking the file's token after a rotation revives the one that was rotated away, on each machine that still has it or gets an old share. The keyring has no key by which to know that one.
- Ending the rotated token where the file differs would end it wherever nobody has copied it over the file, which is the usual case.

A fix needs the log to record the original token's key as it is rotated, which changes a stored format.

**Test.** `test_a_new_token_in_the_folders_file_ends_a_rotated_one` in `tests/e2e/test_cluster_commands.py`, which is expected to fail.

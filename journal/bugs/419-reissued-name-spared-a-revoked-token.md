# 419. A name that a new log had issued spared a revoked token

**Found by** a model that read the fix of 377, which caused it, and repeated on real processes.

**How it showed.** The token of `ana` was revoked, and over 1,024 more after it. A new log issued `ana`, revoked her, and restored a backup with the first token. When a process returned with the later keyring, that token stayed valid.

**Cause.** A token's age was that of the last issue or rotation under its name. The restore of a later backup made the same mistake.

**Fix.** Both ask `record_that_made`, which passes over the issues and rotations that a revocation of the name has ended.

**Cost.** None.

**Tests.** `test_a_name_that_a_new_log_had_issued_spares_no_revoked_token_of_a_backup`, and `Backups.ALaterOneEndsTokensWhoseRevocationsItHasForgotten`.

# 352. The manual said that editing a token's file changes it, even after a rotation

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** `viewer` was rotated, and its token copied over `viewer.token`. A new token in that file then got 401, and the rotated one went on working.

**Cause.** A rotation moves a credential into the log, and revokes whatever its file holds. The manual offered the edit with no such limit.

**Fix.** Only the manual changed. Taking the file's token after a rotation would revive the one that was rotated away, on each machine that still has it. Nor can a file's edit end the rotated token, which need not be in any file.

**Cost.** None.

**Test.** None of its own, as the program is unchanged.

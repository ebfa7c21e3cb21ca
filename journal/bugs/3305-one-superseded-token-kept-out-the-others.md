# 3305. A restore that revoked one token left out all the others

**Found by** a model that tested the fix of [3260](3260-a-restore-revived-a-revoked-name.md), which caused it.

**How it showed.** A cluster had rotated tokens over 1,024 times. After the loss of every log, one name was issued again, and the backup was restored. Six other operators were missing until a second restore.

**Cause.** I appended a revocation with no date to the backup's list. The last date in that list tells how recent the backup is, so it passed for older than what the other processes had forgotten.

**Fix.** The revocation goes first, and the token leaves the backup's credentials at once, as a full list may push that revocation out.

**Not changed.** `take_credentials` appends in the same way, and by reading can leave tokens out likewise. There the token is one of the log's own, and a revocation that is pushed out at once could let an older backup revive it.

**A wrong guess.** My first test ran a whole simulated cluster, and passed without the fix. It needs a new log that has heard what the old one forgot.

**Cost.** None.

**Test.** `Backups.ASupersededTokenKeepsNoOtherOutAfterManyRotations`, seen to fail first.

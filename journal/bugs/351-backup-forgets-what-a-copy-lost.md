# 351. After the replicas were put back from a copy, `backup` replaced the only record of what they had lost

**Found by** a model that tested credentials, backups and the HTTP API.

**How it showed.** A backup held a pin, a token and a drain that the copy lacked. After 520 more requests, `backup` replaced that file, and a restore of it left out the drain and the token.

**Cause.** A full history whose numbers had passed the backup's, in the same log, counted as proof that the log had had the backup's requests. A log that was put back uses those numbers again.

**Fix.** The numbers count only once the log may have forgotten the backup's ids, 250,000 requests later. Until then the ids decide.

**Cost.** None. A job whose file has been refused for 250,000 requests still replaces it then, since nothing is left to tell the two logs apart.

**Tests.** `Backups.ALogThatWasPutBackDoesNotPass...` and `Backups.OneIsReplacedByItsOwnLogAfterThatHasForgottenItsIds`.

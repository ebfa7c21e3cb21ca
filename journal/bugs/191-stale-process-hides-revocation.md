# 191. After 1,024 rotations, one stale switch hid the latest revocation

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A switch was cut off, and ana revoked. The replicas lost their disks and heard that switch first. The restore made ana an operator again.

**Cause.** The list of revocations is bounded, and two lists had no common order. So the first to arrive filled it, and a restore guessed from one entry that it was complete.

**Fix.** Each revocation has a time: the leader's, but later than all that its log has. Every list keeps the latest, whatever the order of arrival, and records the time of the last that it forgot.
That time flows back with the revocations. A restore adds credentials only if nothing was forgotten after the backup's last revocation.

**Not taken.** Serial numbers. A log that was restored from Monday's backup would number its own revocations below Tuesday's, and forget them first.

**Cost.** 8 bytes for each revocation. The order of two logs' revocations rests on their leaders' clocks.

**Test.** `Keyrings.AStaleProcessHidesNoLaterRevocationWhicheverIsHeardFirst` and `ABackupAddsNoTokenOnceARevocationAfterItHasBeenForgotten`.

# 7. A second restore left out revocations, drains and settings

**Found by** a model that tested the operator's tools.

**How it showed.** After every disk was lost, Monday's backup was restored, and then Tuesday's. The second exited 0, but Tuesday's revoked token worked, and circuits were built on its drained spine.

**Cause.** A restore used a backup's credentials and drains only if the log "had never changed its own", which it read from counters. The first restore raised those counters.
One drain in a new log likewise shut out all of a backup's drains and settings.

**Fix.** A restore works out which side has seen what, from the two histories, and merges: see [backups.md](../backups.md). Two backups now give the same credentials, drains and settings in either order.
Wherever the result differs from the backup, the answer says so.

Keyrings now list their revocations, and merging two lists would have been enough, but 0.5.0 kept none. So a token that the backup has seen issued, and lacks, counts as revoked too.

The fault simulation's new trial of restores failed on 21 of its first 50 seeds, all on credentials, before this fix. Some of those were bug 37, whose fix is in the transport, which the
simulator does not run. That case is left to a test of real processes.

**Cost.** A restore is refused if the drains of both sides together would strand a pair.

**Tests.** `Backups.TwoGiveTheDrainsAndSettingsOfTheLaterInEitherOrder`, `TwoGiveTheCredentialsOfTheLaterInEitherOrder` and `ANewLogKeepsItsOwnDrainsBesideTheBackups`.

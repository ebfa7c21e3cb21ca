# 26. A request id acted a second time

**Found by** a model that tested the operator's tools, after a restore. The limit of 1,024 requests was known from the manual, and a model that tested access showed it.

**How it showed.** Request 77 was repeated after a restore into empty replicas, or after 1,030 other requests. It acted again, over a later schedule.

**Cause.** A backup held the remembered ids, but only the guard read them. And the log forgot all but the last 1,024.

**Fix.** Ids that leave the recent list go to an archive of at least 250,000, in sorted batches of 4,096. A backup holds the archive, and a restore adds it to the log's.

| Other option | Why not |
|---|---|
| Refuse ids below a mark, as too old | Callers choose ids in any order, and the log sees only a hash of the id and the request |
| Archive only ids that a caller chose | A command prints the random id that it drew, so that it can be repeated |
| A Bloom filter of all ids ever | It would call some new requests repeats |
| No limit | Every snapshot and backup would grow for ever |

So a limit remains: half a year at one request a minute, where it was 17 hours.

**Cost.** Up to 2.3 MB more in a snapshot and in a backup, at 9 bytes a request. A leader warns its followers of a pause before a large backup or restore.

**Tests.** `Backups.ARequestIsRememberedAfterManyOthersAndThroughARestore` and `TheArchiveOfRequestsIsBoundedAndForgetsOnlyTheOldest`.

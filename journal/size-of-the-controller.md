# Why `control/controller` did not get shorter

The [table of intents](intents.md) was meant to leave that folder shorter than the 9,748 lines of 0.6.0. It has 13,085, so the target is missed by a third. The next table was made when it had 12,940.

## Where the 3,192 lines are

Each file is counted whole, under its main job.

| | Lines |
|---|---|
| **New features** | **+2,036** |
| Reservations | +826 |
| Measuring links, choosing the leader by them, and replacing voters | +486 |
| Duplex links and cablings | +449 |
| `explain --at` | +180 |
| Restarts without loss, and overload | +95 |
| **The same jobs** | **+652** |
| Pending changes: the table, executor and gate take 722, and 599 went | +123 |
| Typed records, and their tagged form | +323 |
| Reading what earlier releases stored, now with 0.6.0 and its records in words | +206 |
| **Both**: the files that stayed, above all the demand table, switch links and rollout. Mostly calls of the new features, and fixes | **+504** |

The last row is net of 24 lines that only moved to `protocol`.

So even without the new features it would be 7 to 12% longer. We had guessed that one table would be smaller than the five classes it replaced.
It also lists what is blocked, and forces it, which they did not. And records in words did not go: they are still read, beside the typed ones.

## Attempts

| Looked for | How | Gain |
|---|---|---|
| Dead functions | Each name in a header, against its uses in `src` | None. One line, `encode_snapshot`, serves only tests |
| Repeated code | Runs of four lines of one shape. Of the 20 longest, 19 are declarations, constants or frozen formats | One check of a fabric's shape |
| Logic said twice, or in a roundabout way | Reading most of `requests`, `state`, `earlier` and `reservations` | 32 lines, with that check |
| Code for old programs | The same reading | None. What is left opens old logs, snapshots and backups, or knows a request by the id under which 0.5.0 stored it |
| Dead functions, again | The symbols that no other object file needs | `SwitchLinks::gone`. The search by name had missed it, as other classes have a `gone` |
| Layers that only pass calls on | A second reading | `BackupRequests`. With the row above, 69 lines. Both are gone |
| Pending state that the log has too | The same reading | None. A leader's list of a request's ports looks needless, but the log follows only the last 64 requests |
| Repeated code, again | Runs of five lines. All ten are declarations, constants or frozen formats | None |
| Logic said twice, again | Reading the rollout, the notices and `controller.cpp` | None |

`cluster` and the rest of `live` had only the searches for dead and repeated code.

## What would be enough

Only taking behaviour away. Readers of earlier formats are 521 lines, notices 846, and reservations 826. Without all three it would still be about 1,000 lines over.

# 3262. A late repeat of a forced drain forced a later one

**Found by** a model that checked a record of clients' requests.

**How it showed.** A spine was drained with `--force` and undrained. A later drain of it rightly waited. The first command was then repeated under its id. It said `done`, 67 of 840 Gb/s dropped for good, and `history` showed no cause.

**Cause.** An open request's force went to its part, whichever request had drained that. A repeated pin or schedule is answered from the log before it can force anything, but a drain's end is not logged.

**Fix.** A drain forces only while the history lists it, with no later undrain of its part. If there is one, and the part waits again, the repeat is `replaced`.

**Cost.** A drain that has waited through 512 other requests needs a new request id to be forced.

**Tests.** `WaitingDrains.AreNotForcedBy...`, both seen to fail first.

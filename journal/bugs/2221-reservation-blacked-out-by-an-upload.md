# 2221. A reservation made during a large schedule's upload was blacked out by it

**Found by** a model that tested the core.

**How it showed.** The job was `done`, and the schedule's first steps then took its spine dark.

**Cause.** Earlier parts were held against a new job's ports, but not against its spines.

**Fix.** Each later part, and the schedule itself, is `invalid` if an earlier part blacks out a spine that now has a job. Dropping the parts, as a clash of ports does, was rejected: an earlier log would then have replayed to another state.

**Cost.** None.

**Tests.** `LargeSchedule.AJobThatComesBetweenItsPartsIsNotBlackedOut`.

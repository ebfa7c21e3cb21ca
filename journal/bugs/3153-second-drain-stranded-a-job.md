# 3153. A second drain stranded a job that the first was moving in steps

**Found by** a model that tested drains.

**How it showed.** The second drain closed a port that only a later step needed, and was `done`. The first then waited for ever, for a reason that was not true, and a repeat with `--force` was `invalid`.

**Cause.** A drain was held only against the job's next step, and moved only the circuits on its own part.

**Fix.** It is held against the job's goal too, and must leave room for what earlier drains have yet to move. A pin or a failover may still take that room. The drain then names the job, and a drain that stands can always be forced.

**Cost.** None.

**Tests.** `JobInItsOwnWay.ASecondDrainMayNotCloseThePortsOfALaterStep` and `ADrainThatAPinHasLeftNoRoomSaysSoAndCanBeForced`, both seen to fail first.

# 2217. Any schedule stopped all failovers of reservations

**Found by** a model that tested the core.

**How it showed.** A schedule booked for tomorrow left a job dark until then. So, for good, did a restore that waited for a dead spine.

**Cause.** No job was moved while a schedule stood, lest a later step displace it.

**Fix.** A job moves round the circuits that the schedule has asked for, and takes the ports of its later steps last. A step that would darken a reserved circuit is blocked, and the job moves away when it can.

**Cost.** A fault can now block a step. Skipping the step's change was rejected, as the schedule would have been cut short without a word.

**Tests.** `MovingJobs.ItMovesRoundThePortsOfABookedSchedule` and `WithNoOtherPlaceItHoldsUpTheStepUntilItCanMoveAway`.

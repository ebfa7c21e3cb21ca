# 2214. `restore --force` never ended if one of its pins was blocked

**Found by** a model that tested the core.

**How it showed.** It ended `committed`, and kept reservations out. So did a forced schedule that named a waiting pin.

**Cause.** A pinned circuit was forced only by a request for that pin.

**Fix.** A forced schedule forces every circuit that it asks for.

**Cost.** None.

**Tests.** `BlockedChanges.AForcedScheduleForcesAWaitingPinThatItNames` and `SoDoesAForcedRestore`.

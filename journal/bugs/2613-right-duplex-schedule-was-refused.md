# 2613. A right duplex schedule was refused

**Found by** a model that tested the core.

**How it showed.** After links from 3 to 7 and from 4 to 3, a disconnect of [3, 4] was refused, as ToR 3 was said to send to 7.

**Cause.** The check of the file followed only the direction that a line named.

**Fix.** It applies both halves, with the function that the controller uses.

**Cost.** None.

**Test.** `ScheduleFileTest.FollowsBothHalvesOfADuplexLink` in `tests/trace`.

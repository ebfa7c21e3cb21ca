# 2202. A reservation ran out while its renewals were refused

**Found by** a model that tested the core.

**How it showed.** A job of 8 s ended when the only replica had been frozen for 10 s, or three switches of four for 12 s.

**Cause.** The reservations' clock ran for as long as a replica believed that it led.

**Fix.** `BookClock` runs only from one turn in which a renewal would be taken to the next, if that comes within half a second. That covers a frozen leader, a stalled log, a halt and silent switches alike. The leader notices silent switches late, so the clock rests for half a second after them. No job ends while a renewal of it waits at the leader.

**Cost.** A job that has died keeps its circuits through an outage, and half a second more.

**Tests.** `Reserving.NoTimeRunsWhileRenewalsWouldBeRefused`.

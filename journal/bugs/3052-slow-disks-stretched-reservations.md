# 3052. On slow disks, steady requests slowed the reservations' clock

**Found by** a model that tested the core.

**How it showed.** With syncs of 60 ms, a reservation of 4 s stood for over 10 s.

**Cause.** The fix of bug 2202 counted at most two heartbeats of each commit.

**Fix.** A gap of up to half a second counts whole, and a longer one not at all.

**Cost.** While every commit takes over half a second and requests never pause, no reservation runs out.

**Tests.** `BookClock.SlowCommitsCountAndAStallDoesNot`.

# 4661. A very slow device was never called slow

**Found by** a model that followed the manual as a new operator. No release had it.

**How it showed.** A gNMI device took 400 ms a move in place of 10, on one of three demand-aware spines of 16 ToRs, under `drift` traffic that overloaded them.
It made about 150 moves a second and had at most one circuit lit. After 12 s `status` still did not name it, and `switch_device_slow` was 0. With 16 spines it was named within 6 s.

**Cause.** Only a move that ended in light was timed. The planner gave each port a new target about every 110 ms, which started the timing again, so the worse the device, the fewer of its moves counted.

**Fix.** A committed move that is replaced or undone after the limit counts with the time that it has had. The same device is now named within about 2 s, and a sound one under that traffic was not named in 12 s.
The figure is then a lower bound, 58 to 197 ms in this case, so `status` says "or more". A report also reaches the timer while its port's next setting waits to be sent, or a prompt move would count as overdue.

**Not run.** Agents that fall behind at full size over gNMI, where more moves may now count as slow.

**Test.** `MoveTimerTest.AMoveThatIsCutShortCountsOnlyOnceItIsOverdue` failed without the fix.

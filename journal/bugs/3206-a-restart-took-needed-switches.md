# 3206. An unforced restart took a slow switch that the traffic needed

**Found by** a model that tested the fix of [3182](3182-a-restart-waited-for-a-twin.md), which caused most of this and of [3207](3207-a-restart-of-rotated-addresses-took-every-switch.md).

**How it showed.** While one switch was awaited, another with a slow Set was restarted with its circuits in use, and 5.5 GB dropped.

**Cause.** I took a switch that does not serve for one with no circuits to lose. The command's first step had the same mistake before.

**Fix.** Only an agent that names a twin restarts out of turn. The first step leaves out an agent whose device is only slow.

**Cost.** One more survey for each switch, which the fix of 3207 shares.

**Test.** `test_a_slow_set_does_not_get_a_needed_switch_restarted`. The finder saw both of its cases fail; this file was not run without the fix.

**Later.** The test's request of 50 ms could miss the leader, and its second half then checked nothing. It now asks until a request is committed, each time for another circuit, so that a repeat needs a Set too.

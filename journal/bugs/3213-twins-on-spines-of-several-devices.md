# 3213. `cluster restart` saw no twins on spines of several devices

**Found by** a model that tested the fix of [3206](3206-a-restart-took-needed-switches.md), which caused it.

**How it showed.** After the addresses of two spines of four devices were exchanged, the command timed out on the first, even with `--force`, and both stayed out. That was [3182](3182-a-restart-waited-for-a-twin.md) again.

**Cause.** It looked for twins among an agent's faults. A spine of several devices lists its troubles by device, apart from those.

**Fix.** It reads both lists. Such a spine may have a twin on one device and circuits on the others, so it restarts out of turn only if it does not serve and none of its devices is merely slow.

**Cost.** No more messages. A spine that shares only some of its devices, and still serves, waits for its turn, even with `--force`. The test takes 7 s.

**Test.** `test_cabled_spines_whose_addresses_are_exchanged_restart_in_one_command`, the finder's, seen to fail first.

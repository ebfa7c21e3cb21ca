# 3204. After a change to one device a spine, a drain over a pin waited until it was forced

**Found by** a model that tested the fix of [3177](3177-drain-over-a-pin-after-recabling.md).

**Cause.** That fix was skipped where the equipment limits nothing, though such cabling renumbers devices too.

**Fix.** It holds there as well. **Cost.** None.

**Test.** `test_a_drain_ends_once_its_device_is_a_whole_spine_with_a_pin` in `tests/e2e/test_restart_settings.py`. The tester's form of it was seen to fail.

# 3182. `cluster restart` waited for an agent that needed the next one's restart

**Found by** a model that tested the fix of [2415](2415-one-device-under-two-names.md). The exchange of two addresses in [3173](3173-a-moved-device-is-its-own-twin.md) had the same cause.

**How it showed.** After a wrong address was corrected, `cluster restart switch:6 switch:7` timed out on 6, every time. Agent 7 still reported the identity of 6's device.

**Cause.** The command waited for each switch to serve before it touched the next.

**Fix.** While it waits for a switch, it looks each second for others on its list that do not serve, and restarts those too. They have no circuits to lose.
Restarting only those that were idle at the start would not do for an exchange, where the second stops serving because the first has restarted.

That was too wide, and was narrowed in [3206](3206-a-restart-took-needed-switches.md) and [3207](3207-a-restart-of-rotated-addresses-took-every-switch.md).

**Cost.** Switches that serve nothing no longer restart strictly one at a time.

**Test.** `test_two_spines_whose_addresses_are_exchanged_restart_in_one_command`, seen to fail first. The finder's case was rerun.

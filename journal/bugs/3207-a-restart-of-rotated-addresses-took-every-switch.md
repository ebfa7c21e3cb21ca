# 3207. After a rotation of addresses, an unforced restart took every switch (partly fixed)

**Found by** a model that tested the fix of [3182](3182-a-restart-waited-for-a-twin.md), which caused most of this and of [3206](3206-a-restart-took-needed-switches.md).

**How it showed.** After a rotation of three addresses, each restart made the next switch a twin, so all three went, and 53 GB dropped.

**Cause.** I took a switch that does not serve for one with no circuits to lose, and restarted it out of turn.

**Fix.** Without `--force`, an agent restarts out of turn only if it had its twin before, or is the last switch of the command.

**Cost.** One more survey for each switch. An exchange of two addresses needs a second command, or `--force`, if more switches follow.

**Still open.** The first agent still takes the device of the next, whose traffic was not moved off. The command would have to know each agent's next device before it begins.

**Weighed and not built.**
- Sparing both switches before the first restarts. That needs each agent's next addresses, and a leader that holds several spines, where `RestartHold` holds one.
- Letting the incumbent keep its device. That contradicts the tests of [2415](2415-one-device-under-two-names.md) and [3173](3173-a-moved-device-is-its-own-twin.md).

**Test.** `test_rotated_addresses_take_no_needed_switch_out` checks that the third switch stays, and is expected to fail for the open part alone. It was not run without the fix.

# 480: a staged step is committed though its bundle is full

Open. It loses no traffic, and lights nothing impossible.

The fault simulation found it on its first run with scarce fibres: seed 15 committed 3-7 on a spine whose bundle already held the planner's links. A schedule is checked
against its own circuits and the pins, since the planner's make way for a target. But a staged step passes by the planner, so nothing makes way.

The agent finds no fibre, reports the circuit as unrouted, and lights it once one is free. While planning is paused, that may be never.

The fix is to hold each staged step against the committed wiring when its turn comes, and to block it, with the reason, as an ordinary step is blocked. Until then
the fault simulation draws no staged schedule on a cabled fabric. `test_a_staged_step_is_not_committed_without_a_fibre` is expected to fail.

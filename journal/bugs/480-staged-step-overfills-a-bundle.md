# 480. A staged step was committed though its bundle was full

**Found by** the fault simulation, on its first run with scarce fibres: seed 15 committed 3-7 on a spine whose bundle already held the planner's links. It was never released.
It lost no traffic and lit nothing impossible: the agent reported the circuit as unrouted, and it stayed dark until a fibre was free.

**Cause.** A schedule is checked against its own circuits and the pins, since the planner's make way for a target. But a staged step passes by the planner, so nothing made way.

**Fix.** `StagedSteps` holds each such step against the wiring that all proposals so far will leave. It follows the planner's rule: the lightest other circuit of a full bundle goes,
unless planning is paused, and then the step is blocked until it is forced. The first plan was to block it always. That would have made a recording fail on any fabric whose planner had been running.
A step must not take the fibre of its own schedule's earlier circuits, whoever leads by then, so on a cabled fabric staged steps now go into the table of intents too.

**Its kind.**

| Case | Was | Is |
|---|---|---|
| A pin beside a staged schedule | The planner freed a fibre for it, and that disconnect was filtered out of its stage | It passes the same gate as a step |
| A schedule in parts | Each part was checked alone | Each starts from what the earlier ones end with. A pin that arrives between two parts can still make an earlier step too large, which is then blocked |
| A restart on other equipment | Up to 65,536 changes were checked, finished steps included, and the leader then refused to run | Each step is judged when its turn comes, so that check and its limit are gone |
| A step from before the fabric was duplex that gives a ToR two links | It could leave half a link | The later link holds |

**The trial of equipment** had been narrowed after twelve trials failed to converge, of which six were traced. It has its pauses and staged schedules back under every cabling.
Its clock stops only while the history's own count of fibres says that a pin or the last schedule must wait. The leader must then show the change as blocked, the operator forces it or resumes
planning, and the old check must pass whole. So a failure of any other kind cannot hide behind a wait for a fibre.

**Tests.** `tests/sim/scarce_fibres_test.cpp`, two cases in `equipment_test.cpp`, and `test_a_staged_step_is_not_committed_without_a_fibre`, which failed before.

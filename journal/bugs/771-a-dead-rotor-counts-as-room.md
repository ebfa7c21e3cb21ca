# 771. A drain counted on a static or rotor switch that is dead

**Found by** a model that tested drains beside faults, as a loss of 0.01%. A case made for it loses 18%: one of four rotors is dead, fillers relay its part, and all of them are drained.

**Cause.** The leader talks only to demand-aware switches, and hosts report only those as lost. So its check of room knows of drained static and rotor spines, but not of dead ones. By reading, every release has this.

**Fix.** Emulated hosts add such spines to `lost_spines`. One that most reporting hosts have lost is dead. The planner closes it like a drained one, and a dry run's copy does too. The fast engine plays no failures.

| Option | Outcome |
|---|---|
| Go by a sender's standing queue | It has none while the fillers relay |
| Believe any one host | Not taken: a host that is cut off from every spine would block every drain |
| Close dead spines for the policy's own moves too | Not taken, and not timed: starved hosts lose and find spines often, and each change finds every route anew |
| **Only while a drain, a schedule, a pin or a restart waits** | Chosen |

**Limits.** One host's broken link to a spine still counts as room, as does a spine in the few milliseconds before its death is reported. Real ToRs say nothing of the always-on network.

A model that reviewed the fix found three gaps by reading. Each was then given a test.

| Gap | Real | What was done |
|---|---|---|
| A restart can be approved by a finding from just before the spine died, or was drained | Yes | The finding is forgotten whenever a part closes. `IsFoundAnewOnceRotorsHaveDiedOrBeenDrained` |
| A spine that flaps faster than a flight time holds up even a forced drain | No longer: the fix of bug 787 ended that wait | `ARotorThatFlapsHoldsUpNoDrain` |
| If only one host reports, its word decides | Only if a host has just started. It then calls no spine lost for `quiet_after_ms`, which revived a dead one | Such a host has no vote. `AHostThatHasJustStartedRevivesNoSpine` |

**A wrong fix.** The first patch for the last gap kept the old finding while a sole host reported. So a spine that died meanwhile counted as room, which is this bug again.
A sole host that wrongly calls a spine dead only makes a drain wait. `ASpineThatDiesWhileOneHostReportsIsDead` holds that.

**Test.** The case `dead` of `test_a_drain_leaves_the_relays_that_stand_in_for_a_rotor`, which lost 18%.
`DeadSpinesHaveNoRoomUntilTheyReturn` covers schedules and dry runs.

# 310. A schedule stops if a replica with a hung disk reaches more than the leader

**Found by** a model that tested the fix of [269](269-steps-land-together-after-handover.md), which caused it.

**How it showed.** A follower's disk hangs. A switch that the schedule names dies, and only that follower reaches a collector. The leader takes requests, but no further step starts on any spine:
3 of 14 were lit after 25 s. It is the same if the switch lives, and only that follower reaches it.

**Cause.** The leader gives up no switch while `Succession::has_better_rival` holds, as it expects to hand over. That counted any voter, but `Raft::step_aside_for` takes only one that is sound and trusted.

**Fix.** Both ask `Raft::can_step_aside_for`, so the leader waits only for a replica that it would hand over to.

**Cost.** A switch that only such a replica reaches is given up like a dead one, and gets all that it missed at once when it returns.

**Test.** `UnheardSteps.GoOnWithoutADeadSwitchThoughAReplicaThatCannotLeadReachesMore`.

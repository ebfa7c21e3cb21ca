# 310. A schedule stops if a replica with a hung disk reaches more than the leader (open)

**Found by** a model that tested the fix of [269](269-steps-land-together-after-handover.md), which caused it.

**How it shows.** A follower's disk hangs. A switch that the schedule names dies, and only that follower reaches a collector. The leader takes requests, but no further step starts on any spine:
3 of 14 were lit after 25 s. It is the same if the switch lives, and only that follower reaches it.

**Cause.** The leader gives up no switch while `Succession::has_better_rival` holds, as it expects to hand over. That counts any voter, but `Raft::step_aside_for` takes only one that is sound and trusted.

**Open.** No fix has been tried.

**Test.** `UnheardSteps.GoOnWithoutADeadSwitchThoughAReplicaThatCannotLeadReachesMore`, whose last check is expected to fail.

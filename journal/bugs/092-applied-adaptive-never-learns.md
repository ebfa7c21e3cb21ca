# 92. `adaptive`, set by `fabric apply`, never learned

**Found by** a model that tested the operator's tools.

**How it showed.** A cluster that started under `greedy` was given `adaptive`. `status` agreed, but no guess was made in seven rounds of recurring traffic.

**Cause.** The forecaster switched its learners on once, from the fabric file. The count of circuits lit on a guess read the file too.

**Fix.** Each replica hands the log's policy to both, as soon as the forecaster's thread stands still. Every other reader of the seven live keys was looked at: the planner is rebuilt, hosts are told through their orders, and the rest are in rehearsal.

**Cost.** None.

**Test.** `EveryReplicasLearnersFollowThePolicyInTheLog` in `tests/sim/growth_test.cpp`, and `LearnsOnlyWhileThePolicyIsAdaptive` in `tests/forecast/learning_test.cpp`.

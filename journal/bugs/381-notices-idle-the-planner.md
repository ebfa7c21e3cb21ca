# 381. Dense notices idled the planner

**Found by** a model that measured the published figures again.

**How it showed.** On rehearsed `training` with notices, at 4,096 ToRs and load 2.2, the ready share was 0.43. In 0.5.0 it was 0.86.

**Cause.** Since notices are logged, a stage waits for a write of notices that is under way, and the planner is not called while its stage waits. Dense notices began such a write between most stages.
Wrong guesses, each patched out to no effect: the work that staging counts, the auction's next search, and taking ports back from guesses.

**Fix.** While the planner has work in hand, notices wait up to 2 ms after a stage to share the next one's write. The ready share is 0.85. Not making the stage wait gave the same, but that wait keeps recordings exact.

**Cost.** A call that sends notices may take 2 ms longer while the planner is busy.

**Test.** `test_dense_notices_do_not_idle_the_planner`.

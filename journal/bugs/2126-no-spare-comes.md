# 2126. No spare came beside a learner, under restarting leaders, or with a short wait

**Found by** a model that tested the core.

**How it showed.** A dead voter stayed while a learner was down, while the other two took turns to restart, or with `replace_after_ms = 2000`.

**Cause.** Any learner barred a swap. Each process counted silence from its own start. A call lasted 250 ms, and a supervisor asks every 500 ms.

**Fix.** A swap leaves the number of voters alone, so learners do not matter to it. The leader sends its counts with each append, and followers return them with their votes,
which replaces the followers' own questions. A spare stays called until the swap is over.

**Cost.** If the first spare is slow, a second is started too, and stopped again. Time without any leader is not counted.

**Tests.** `ALearnerThatIsDownKeepsNoneOut` and the next two in `tests/sim/spares_test.cpp`.

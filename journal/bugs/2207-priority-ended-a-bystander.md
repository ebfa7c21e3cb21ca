# 2207. A higher priority ended a job that was not in its way

**Found by** a model that tested the core.

**How it showed.** In 8 of 275 random cases, a job ended although the new one fitted once another had gone.

**Cause.** All jobs up to some priority yielded, and whichever the one placement then touched were ended.

**Fix.** Each lower job gets its circuits back in turn, the higher and the older first, if the new job can still be placed. That also replaces the halving over priorities, and the price on other jobs' ports.

**Cost.** One more attempt for each job that a placement touches.

**Tests.** `Reserving.AHigherPriorityEndsNoJobThatCouldHaveStayed`.

# 169. One step or rollback of 2 million changes deposed leaders

**Found by** a model that tested the core.

**How it showed.** With 32,768 ToRs, 64 demand-aware spines and an election timeout of 60 ms, three schedules that set every port and one rollback caused 7 to 9 elections.

**Cause.** Every replica put each port of the step into a `std::set`, and took it out again. The followers were told to expect a pause while a schedule was logged, but not while it was played, nor for a rollback.

**Fix.** The ports are a bitmap, which by itself left 3 elections. The leader also announces a pause before it starts or finishes a step of over 100,000 changes, when it takes office during one,
and for a rollback or restore of so many ports. That left none.

**Cost.** A leader that dies at such a moment is replaced up to 500 ms later.

**Test.** `ALeaderThatIsBusyWithAStepOfThemAllStaysInOffice` in `tests/sim/large_schedule_test.cpp`. It covers the step's announcement only.

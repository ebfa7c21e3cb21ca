# 2122. After a failover, `explain --at` gave the opposite of what happened

**Found by** a model that tested the core.

**How it showed.** The first leader's date had been stepped after it started.

**Cause.** A stage is timed by its leader's own clock, and each replica added its own offset to the date.

**Fix.** A leader logs its offset before a stage, whenever that has moved by 20 ms.

**Cost.** One small entry for each step of the date. A turn that is held up for 20 ms looks like one.

**Tests.** `ThePastKeepsItsDates...` in `tests/sim/explaining_test.cpp`.

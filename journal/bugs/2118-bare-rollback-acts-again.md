# 2118. After 512 requests, a repeated bare rollback acted again

**Found by** a model that tested the core.

**How it showed.** It removed live circuits, and paused planning.

**Cause.** It looked for the earlier rollback in the bounded history.

**Fix.** The committed state keeps that rollback's number, in `LastingFacts`.

**Cost.** Two numbers in a snapshot. An earlier release's snapshot gets them from its history.

**Tests.** `DoesNothingAgainOnceTheHistoryHasForgottenTheFirst` in `tests/sim/rollback_test.cpp`, and `tests/controller/lasting_facts_test.cpp`.

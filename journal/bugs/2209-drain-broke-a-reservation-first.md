# 2209. A drain took a job's circuit before its replacement was lit

**Found by** a model that tested the core.

**How it showed.** The drain was `done`, and the job had no circuit for a second.

**Cause.** The log gave up the old circuit when it chose the new, and the drain then judged the old one by its traffic alone.

**Fix.** The job holds both until the new one is lit, and an unforced drain removes no circuit that is held. See [moving reservations](../moving-reservations.md).

**Cost.** As for bug 2204.

**Tests.** `JobBesideTraffic.ADrainWaitsWithTheJobLitUnderAnyLeaderUntilItIsForced`.

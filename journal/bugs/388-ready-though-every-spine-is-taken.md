# 388. A job is called ready though its pair's other traffic fills every spine (open)

**Found by** a model that tested the fix of [326](326-notice-beside-unannounced-traffic.md), which missed this case.

**How it showed.** With four demand-aware spines, a pair sent 400 Gb/s over four circuits, and a job announced 200 more. `notices ready` said `ready`, with 2 of 2 circuits lit.
With two spines, three jobs that each announced a link's worth for one pair were all `ready`.

**Cause.** `circuits_for` never returns more than the number of demand-aware spines. `Guess::whole` comes from it, so `Guess::beside` counts too few circuits for the other traffic.

**Not tried.** Counting `whole` without that limit for readiness. A guess also closes by `beside`, and needs the limit there, as no pair can rise above it.

**Test.** `test_jobs_that_need_more_circuits_than_there_are_spines_are_not_all_ready`, expected to fail.

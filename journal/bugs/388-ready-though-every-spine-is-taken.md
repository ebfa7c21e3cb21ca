# 388. A job is called ready though its pair's other traffic fills every spine

**Found by** a model that tested the fix of [326](326-notice-beside-unannounced-traffic.md), which missed this case.

**How it showed.** With four demand-aware spines, a pair sent 400 Gb/s over four circuits, and a job announced 200 more. `notices ready` said `ready`, with 2 of 2 circuits lit.
With two spines, three jobs that each announced a link's worth for one pair were all `ready`.

**Cause.** `circuits_for` never returns more than the number of demand-aware spines. `Guess::whole` comes from it, so `Guess::beside` counts too few circuits for the other traffic.

**Fix.** Readiness adds the circuits that the pair's traffic would need beyond the spines. It works them out when asked, from the streams that are then announced, so a withdrawal makes room at once.
A guess keeps the limit, because it closes when the pair rises, and no pair can rise above the spines. A job that is too much for the spines by itself is still ready once it has them all.

**Rejected.** Storing the total in the guess. Such numbers only grow, so a job would have stayed `waiting` after the job in its way had withdrawn.

**Cost.** Such a job is `waiting` until its traffic is due. What is asked of the planner has not changed.

**Tests.** `test_jobs_that_need_more_circuits_than_there_are_spines_are_not_all_ready`. `Announced.OtherTrafficCountsInFullWhereTheSixteenSpinesAreTooFew` and the two after it.

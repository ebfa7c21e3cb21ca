# 3158. An outside agent that reports seldom held up a harmless drain for ever

**Found by** a model that tested the fix of bug 3147, three minutes after it got the build.

**How it showed.** An idle agent sent a `Demand` every 450 ms, which keeps its leases. A drain that had taken 0.5 s never ended, and its circuit was stopped up to 40 times.

**Cause.** That fix counted no time while any ToR's count was overdue, and a rest that is not watched for a window is given up. But counts add up, so a late one loses nothing.

**Fix.** Time counts as before, and the verdict waits for the late counts. Only a count that is over a lease old ends the rests.

**Cost.** None beyond 3147's.

**Test.** `test_an_agent_that_reports_seldom_holds_up_no_harmless_drain`, seen to fail first.

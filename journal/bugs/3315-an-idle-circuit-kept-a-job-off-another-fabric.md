# 3315. On another fabric, an idle circuit kept out a recorded job of high priority

**Found by** a model that tested the fixes of [3281](3281-recorded-jobs-hold-back-drains.md) and [3284](3284-compare-fails-on-made-up-renewals.md), which caused it.

**How it showed.** On a fabric with fewer spines, a job of priority 9 was refused as "planning is paused", and one of priority 0 stood.

**Cause.** A job whose circuits do not carry over is asked for anew, while the set-up has planning paused. Unreserved circuits had taken its free ports by then, and under a pause those do not make way.

**Fix.** Unless the recording itself is paused, unreserved circuits at such a job's ToRs are left out.

**Not chosen.** Completing the jobs by priority. That search is greedy, so it could end a job that the controller's would keep.

**Cost.** Those ToRs start with fewer circuits, even if the job is then refused.

**Test.** `test_an_idle_circuit_keeps_no_urgent_job_off_another_fabric`, seen to fail first.

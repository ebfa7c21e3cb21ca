# 2504. `capacity` timed all of a job's iterations together

**Found by** a model that tested rehearsals.

**How it showed.** One job had a headroom of 8.5 with one iteration, and 0.84 with 50.

**Cause.** A trial was stopped and failed once it had run for the trace's length and one limit. Jobs that wait for each other may each take the limit.

**Fix.** The deadline allows the limit once for each job, and for each flow outside one. With no limit, a trace whose rows wait is played to its end.

**Cost.** A trial that fails can run for as many times longer.

**Test.** `test_capacity_gives_each_of_a_chain_of_jobs_its_own_time`.

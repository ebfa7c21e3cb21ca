# 3202. A drain closed a swap's way back, and the job then forced traffic off

**Found by** a model that tested drains on real processes. Three ports were drained a few milliseconds apart while one of the job's ToRs was down. All were called safe, and 3% dropped for good.

**Cause.** The second drain began a swap, which the outage held up. The third covered a circuit that the swap had left already. It moved nothing that the job was bound for, so it did not wait for the swap as other requests do.
The job went back to a circuit that could not be built. That counts as a fault, so its next move was forced.

**Fix.** A new drain of any of a swapping job's old circuits waits until the swap has ended. If it was undone, the drain also waits until those circuits are lit, for two seconds at most.

**A wrong guess.** I first took the third drain to have waited, and to have come in just after the job went back. Holding only that moment changed nothing.

**Cost.** Such a drain commits up to three seconds later.

A new leader supposes that a job has just gone back if it displaces circuits and lacks some of its own. That line has no test.

**Test.** `test_a_drain_closes_no_port_to_which_a_job_is_going_back`, seen to fail first.

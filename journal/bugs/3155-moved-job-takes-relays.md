# 3155. A job that a drain moved took needed relays, untried (partly open)

**Found by** a model that tested drains on real processes. The drain was safe in 0.3 s, and 7% of steady traffic dropped for good.

**Cause.** A relaying circuit was tried only if its ports would stay empty. But the circuits that take its place need not lead where the traffic goes.

**Fix.** A step, pin or job tries every relaying circuit that it displaces.

**Cost.** Such a change takes 260 ms longer while traffic is relayed. A trial shows only what is taken away, so one that would be harmless may wait.

**Open.** In the first case the trial now fails, as it should. But the job's swap is half done by then, and its last circuit is forced.

**Test.** `test_a_job_that_a_drain_moves_takes_no_relay_that_is_needed` is expected to fail.

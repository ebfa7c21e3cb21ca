# 3155. A job that a drain moved took needed relays, untried (partly open)

**Found by** a model that tested drains on real processes. The drain was safe in 0.3 s, and 7% of steady traffic dropped for good.

**Cause.** A relaying circuit was tried only if its ports would stay empty. But the circuits that take its place need not lead where the traffic goes.

**Fix.** A step, pin or job tries every relaying circuit that it displaces.

**Cost.** Such a change takes 260 ms longer while traffic is relayed. A trial shows only what is taken away, so one that would be harmless may wait.

**A swap that could not go back.** The trial then failed, as it should, but the job's swap had taken its drained circuit already. No circuit is built on a drained part, so going back counted as a fault, which may force traffic off.
The first case needs no swap since [3149](3149-a-job-swapped-needlessly.md). A random rehearsal found another, which dropped 42 Gb/s. A swap now gives up its drained circuits last, when its other new circuits are built. That costs it one more commit in the dark.

**Open.** Traffic may hold up that last move itself, and is then forced off. The planner would have to admit a whole swap at once, or the drained port stay open until the swap is over. Neither has been tried.

**Tests.** `test_a_job_that_a_drain_moves_takes_no_relay_that_is_needed`, and `SwapOfADrainedCircuit`, whose second test is expected to fail.

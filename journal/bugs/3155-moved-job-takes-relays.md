# 3155. A job that a drain moved took needed relays, untried

**Found by** a model that tested drains on real processes. The drain was safe in 0.3 s, and 7% of steady traffic dropped for good.

**Cause.** A relaying circuit was tried only if its ports would stay empty. But the circuits that take its place need not lead where the traffic goes.

**Fix.** A step, pin or job tries every relaying circuit that it displaces.

**Cost.** Such a change takes 260 ms longer while traffic is relayed. A trial shows only what is taken away, so one that would be harmless may wait.

**A swap that could not go back.** The trial then failed, as it should, but the job's swap had taken its drained circuit already. No circuit is built on a drained part, so going back counted as a fault, which may force traffic off.
The first case needs no swap since [3149](3149-a-job-swapped-needlessly.md). A random rehearsal found another, which dropped 42 Gb/s. A swap now gives up its drained circuits last, when its other new circuits are built. That costs it one more commit in the dark.

**Traffic that held up that last move** was still forced off, as the planner removed the drained circuit meanwhile. The planner is now told of the swap. It keeps the drained circuits pinned, and admits all the moves that need their ports or fibres as one.
Keeping them alone would have mended the first test, but a port's drain can have two last moves, and one could go ahead without the other. Opening the drained port for the way back was not chosen, since nothing may be built there.

My first version ended the trial of any pinned circuit, as before, so a job's own traffic held its swap up for good. `TheJobsOwnTrafficDoesNotHoldItUp` found that.

**Cost.** The last moves of a swap go dark together, whatever the allowance of dark ports.

**Tests.** `test_a_job_that_a_drain_moves_takes_no_relay_that_is_needed`, `SwapOfADrainedCircuit`, whose second test was the expected failure, and `SwapOfTwoDrainedCircuits`, seen to fail without the fix. The fix caused [3198](3198-a-swap-waited-for-its-own-traffic.md).

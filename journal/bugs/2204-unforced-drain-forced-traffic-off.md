# 2204. An unforced drain or restart forced other traffic off for an idle reservation

**Found by** a model that tested the core.

**How it showed.** A drain moved a job onto the port of a pair that had no other room. It was `done`, and 8% of the traffic dropped for good.

**Cause.** The executor forced every change that was reserved, whatever had caused it. A switch's restart was taken for its failure.

**Fix.** A planned move leaves the job its old circuits until the new ones are lit, and has only the force of the drain that caused it. An undrain calls it off. See [moving reservations](../moving-reservations.md).

**Cost.** Such a drain now waits, and any drain of a reserved circuit takes one more commit. A job with no free place is dark while its switch restarts.

**Tests.** The `JobBesideTraffic` tests.

## An older check that this breaks

The testers' checker of recorded requests forbids a job's circuit on any drained part. That was true of 0.7.0's list, which moved the circuit when the drain committed, and so had this bug.
But 0.7.0's manual says that a job's "circuits move first", and of a drained part that "each circuit goes once its pair has another, or its traffic fits". Neither sets a deadline. While the drain waits, the job can only stay where it is, go dark, or force traffic off. So the check is wrong.

A copy of the checker asks instead that a job gains no circuit on a drained part, and has none there once the drain is `done` or `status` says so. It catches a forged record of each. Its first version had no listing from before the drain to compare with, which a second model found. Three fresh records of a minute under load and faults pass it. The original fails two of them, and only by that check.

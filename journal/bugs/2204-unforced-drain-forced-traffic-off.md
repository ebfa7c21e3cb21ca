# 2204. An unforced drain or restart forced other traffic off for an idle reservation

**Found by** a model that tested the core.

**How it showed.** A drain moved a job onto the port of a pair that had no other room. It was `done`, and 8% of the traffic dropped for good.

**Cause.** The executor forced every change that was reserved, whatever had caused it. A switch's restart was taken for its failure.

**Fix.** A planned move leaves the job its old circuits until the new ones are lit, and has only the force of the drain that caused it. An undrain calls it off. See [moving reservations](../moving-reservations.md).

**Cost.** Such a drain now waits, and any drain of a reserved circuit takes one more commit. A job with no free place is dark while its switch restarts.

**Tests.** The `JobBesideTraffic` tests.

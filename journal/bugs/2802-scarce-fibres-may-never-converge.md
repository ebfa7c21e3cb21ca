# 2802. With scarce fibres, 12 of 625 fault trials never converged

**Refuted.** Found by reading [the journal](../duplex-and-devices.md), which traced only six of the twelve.

Those six had planning paused, under which a change rightly waits for a fibre until it is forced. The trial then stopped pausing. The fix of [480](480-staged-step-overfills-a-bundle.md) brought the pauses back, with an operator who forces or resumes.

The old seeds no longer draw the same runs. 3,000 fresh trials of equipment all converged, and so did 5,000 of the new trial in which fibres and devices stay broken under jobs.
Both ran under a [stricter clock](../review-of-loosened-checks.md) than before.

# 811. A large emulated cluster with any drain never started

**Found by** a model that timed the new commands at ten times the usual size. `up` with 32,000 ToRs, of which 4,000 were absent, gave up after 120 s.

**Wrong guesses.** That the machine was too busy: without absent ToRs, 16,000 came up in 1.8 s. That there were too many absent ones: one was enough, at 8,192 ToRs.

**Cause.** A host uses drained parts again if failures leave some pair no other path. So at each change of failures it counted the pairs that the drains cut off, in its loop.
That is instant while most spines work. But a host that starts has heard only a few, and the count then took longer than `quiet_after_ms`. The spines took the silent host for failed,
which was a change of failures for every host, so each counted again. The leader had met this cost before, and counts in slices. The hosts had not been given the same.

**Fix.** `CutOffCheck` does one slice in each sweep. Routes follow the failures at once, and the last verdict on the drains until there is a new one.
Meanwhile the host calls no drain unused. A small fabric finishes in its first slice, as before.

| `up`, on a busy machine | Before | After |
|---|---|---|
| 8,192 ToRs, 1 absent | Not within 15 s | 1.9 s |
| 16,000, 1 absent | Not within 15 s | 1.9 s |
| 32,000, 4,000 absent | Not within 120 s | 2 s |

**Cost.** If a large fabric has lost most of its spines and does need a drained ToR, the pairs that need it wait some sweeps. Before, all of the host's traffic stood still for the whole count.

**Tests.** `SpineLinks.GoesOnSweepingWhileItFindsThatADrainedTorIsNeeded` and `CallsNoDrainUnusedUntilItKnowsThatNoPairNeedsIt`.

# The last checks of 0.9.0

All are of `2bce06dc`, on one virtual machine of 32 cores. No code changed after them.

| Check | Result |
|---|---|
| The whole CI, from a fresh clone with a warm cache | 260 jobs passed in 19 minutes. They had passed in 22 on `2dd5513e`, which differs only in documents |
| The live tests, five times in a row | Passed: in those two runs, and three more beside the seeds below |
| `scripts/demo`, from a fresh clone | 4,096 ToRs, p99 14.0 ms, every need met and every promise kept |
| The package, unpacked outside the checkout | p99 14.3, 16.8 and 23.7 ms on `drift`, `squeeze` and `shift`, one run each, with every need met. It was not installed with `apt` |
| 50,000 fresh fault seeds, from 2000001 | **One failed:** [5164](bugs/5164-a-host-held-bytes-a-second-after-the-last-fault.md). 15,000 others, on the code before the last fixes, had found [5161](bugs/5161-an-old-disk-at-the-edge-of-sight.md) |
| The 372 scripts that reproduce bugs | 368 passed, and four failed in their set-up. Three of those have [steps that changed](review-of-the-last-fixes.md#two-reproductions-whose-steps-changed), and their copies passed on earlier commits. Bug 6's could not take its backup beside the record check, and passed alone |
| [The record check](promises-of-0.9.0.md), repeated beside those scripts | **17 of 19 runs passed.** None broke one of the five promises, or lost a request |

## Two wrong reads, not traced

They were found too late to be mended, and have no test. Neither is in the manual's lists.

**`demand` briefly lacked steady pairs.** In each of the two failed runs, one answer listed two pairs where about 15 were sending, and called no ToR unheard. No fault had been injected in the 3.5 s before. Answers half a second later, or at the next read, were whole.
The machine was overloaded, so the feeder or the emulated hosts may have been starved, and the traffic really have paused. With both seeds repeated on a quiet machine, none of 92 answers lacked them. That does not prove the cause.

**`explain --at` disagreed with the wiring.** One of those two repeats failed otherwise. It said that a circuit had lasted from 0.28 s before a given moment until 0.39 s after, and a read of the committed wiring in that span disagreed.
The disks of three replicas had been given a fault just before the span, so a replica may have dated the change by when it applied it. That was not checked.

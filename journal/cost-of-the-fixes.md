# What the fixes of 0.6.0 cost the live loop

0.5.0 (`5b901a8`) and `ed95f64` ran in turn on an idle machine with 32 AMD EPYC cores, at 4,096 ToRs, three times each. `ed95f64` has
the fixes up to bug 153 and some later ones, but not that of `packet_budget` (95). These are p99 retarget times in ms. No need went unmet.

| Workload | 0.5.0 | `ed95f64` | Cores, before and after |
|---|---|---|---|
| `drift` | 12.9, 12.5, 14.2 | 12.2, 12.5, 13.0 | 15.9, 16.7 |
| `squeeze` | 17.0, 17.2, 19.4 | 23.9, 23.7, 25.0 | 19.8, 20.8 |
| `shift` | 16.4, 16.3, 17.7 | 17.6, 18.6, 19.1 | 9.1, 9.3 |
| `squeeze` beside six busy programs | 26.3, 21.1, 26.3 | 33.7, 26.0, 31.3 | 18.0, 19.3 |

The fixes were not timed one by one. The likeliest cause on `squeeze` is that a move now waits for room on the paths that its traffic
would really take (57, 58), where it used to go ahead and drop bytes. The fixes stay.

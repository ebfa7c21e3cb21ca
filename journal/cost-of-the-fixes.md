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

## With the fixes up to bug 292

The same series again, with `eab740eb`, on a host that was busier. The last row is the processor time that the hypervisor withheld from each run, beside about 580 s used. Needs that went unmet are in brackets, and "never" means that over 1% did.

| Workload | 0.5.0 | `eab740eb` | Cores, before and after |
|---|---|---|---|
| `drift` | 12.3, 17.2, 12.0 | 20.8, 13.5, 14.1 | 15.2, 17.2 |
| `squeeze` | 16.4, 17.4, 16.2 (1) | Never (13,105), 68.6 (121), 39.4 | 19.8, 21.1 |
| `shift` | 17.7, 21.4, 17.5 | 30.9, 17.5, 19.7 | 8.9, 10.7 |
| `squeeze` beside six busy programs | 50.0, 43.4, 25.4 | Never (8,495), never (18,662), 134.7 (2,278) | 16.1, 18.6 |
| Withheld | 23, 40, 3 s | 112, 9, 23 s | |

Noise does not explain it: 0.5.0 kept up in a run with 40 s withheld, and this commit fell behind in one with 9. The cause was [in the emulated hosts](bugs/320-late-host-never-caught-up.md). On a shared machine, one seed of `squeeze` gave these, two runs each in turn:

| Commit | Has | p99 |
|---|---|---|
| `e1da2fa` | The fixes up to 221 | 122 (552), 24.2 |
| `9ff9f56d` | 190, 222 to 225 | 45.3 (1), 26.4 |
| `1a264000` | 233's smaller messages | 31.0, 19.8 |
| `4bc09594` | 174's sum for each relay | 37.0, 20.3 |
| `40144268` | 261 and 267 in the rate model | 22.6, 22.2 |

So no one of those stands out, and the first can already fall behind. The commits after the last were not tried one by one. Under contention, `squeeze` collapsed where 0.5.0 only slowed. The cause turned out to be in the emulated hosts: [bug 320](bugs/320-late-host-never-caught-up.md).

## With the fix of bug 320

The same series with `38bedd95`, which also has the fixes of 349 and of most other bugs up to 375, but not those of 59 and 381. The host was quiet again, so this does not show how much of the recovery is the fix's.

| Workload | 0.5.0 | `38bedd95` | Cores, before and after |
|---|---|---|---|
| `drift` | 13.0, 12.6, 12.9 | 12.4, 12.9, 12.6 | 16.1, 16.8 |
| `squeeze` | 16.8, 17.3 (1), 24.5 | 24.4, 23.8, 24.9 | 19.8, 21.2 |
| `shift` | 16.7, 16.7, 16.8 | 17.2, 18.7, 18.6 | 8.6, 9.8 |
| `squeeze` beside six busy programs | 20.6, 21.5, 23.2 | 41.0, 37.3, 37.3 | 18.3, 19.1 |
| Withheld | 8, 5, 15 s | 4, 8, 5 s | |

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

## The rehearsed figures, before and after

Every published figure that rests on the model was measured again, by the methods of `bench/reproduce` and the manual. "Before" is what the manual said.
Most are from `0aabeadf`. Of those, 47 were repeated at `c77cb22a` and came out the same. The scales that drops limit are from `dfef340d`,
whose search tries more loads ([376](bugs/376-capacity-missed-a-narrow-band.md)), except those at 4,096 ToRs, which are from `c77cb22a`. For `collective` and the coflows, each fabric was searched by itself, and some lighter loads were rehearsed singly.

| Scale with / without the spines | Before | After |
|---|---|---|
| `drift`, 97 and 512 ToRs | 2.32 / 1.92, 2.3 / 1.86 | 2.33 / 1.92, 2.35 / 1.87 |
| `squeeze` | 1.33 / 1.14, 1.35 / 1.12 | 1.38 / 1.18, 1.36 / 1.12 |
| `overload` | 1.39 / 1.31, 1.32 / 1.22 | 1.39 / 1.31, 1.39 / 1.23 |
| `shift` | 1.55 / 1.77, 1.73 / 1.71 | 1.66 / 1.84, 1.5 / 1.74 |
| `training`, learned | 1.95 / 1.74 | 1.93 / 1.74 |
| With notices, 512 and 4,096 ToRs | 2.27 / 1.74, 2.27 / 1.95 | 2.27 / 1.74, 2.3 / 1.95 |
| `warm`, `flap`, `alltoall`, `fanout`, `fanin`, `uniform` | | The same |
| `flows`, gain | +4% | 33.8 / 34.9, -3% |
| `collective`, gain | +16% | 6.28 / 5.45, +15% |
| `incast`, gain | -22% | 104 / 131, -21% |
| Facebook's coflows, gain | -12% | 2.39 / 2.74, -13% |
| Opera's flows, htsim's permutation and incast | 0%, +36%, -25% | 0%, +36%, -24% |

| At 4,096 ToRs, unless stated | Before | After |
|---|---|---|
| p99 on `drift`, `squeeze`, `shift`, ms | 11.4, 13.1, 13.2 | 11.3, 13.7, 13.8 |
| The same on machines 2 ms apart | 14.2, 19.1, 18.5 | 14.1, 19.1, 18.5 |
| The same at 16,384 ToRs | 12.1, 18.2, 18.1 | 12.1, 18.6, 19.0 |
| p99 after the leader is killed, and paused | 13.0, 23.5 | 12.4, 23.0 |
| `helios`: direct share on `drift`, `squeeze`, `overload` | 0.643, 0.404, 0.363 | 0.592, 0.179, 0.143 |
| `helios`: p99 on `shift` | 62.3 | 72.7 |
| `collective` at 512 ToRs, p50 / p99 | 154 / 184 | 146 / 184 |
| Looking ahead at 512 ToRs, all four: missed share | 3.3% | 3.4% |
| Of 500 mixes, behind `none`, `greedy`, 0.3.0 and 0.4.0 on | 1, 22, 50, 37 | 0, 28, 43, 36 |
| Mean drops on them | 5.8% | 5.8% |
| The fit to 102 machines, worst error | 13% | 15%. With its jitter, p99 on `shift` was 75 ms at `0aabeadf` and 45 at `dfef340d` |

| What got worse | Why |
|---|---|
| Jobs with notices at 4,096 ToRs | The controller: [bug 381](bugs/381-notices-idle-the-planner.md). At `0aabeadf` the scale was 2.06, a gain of 6%. It is fixed |
| `helios` | It had been charged half of what its planning costs ([114](bugs/114-compare-ranked-wrongly.md)). That commit was not tried by itself |
| `shift` at 512 ToRs | The edge is ragged, and the search now finds more of its holes. Of the 27 loads from 1.46 to 1.72, 0.5.0 drops too much at six and `dfef340d` at four. 0.5.0 itself answers 1.6, so the 1.73 cannot be repeated |
| `flows` | The search now tries the loads below its answer. It carries 39.3 but not 34.0. 0.5.0 stopped at 35.0 |
| p99 on `shift` and `squeeze` | On `shift`, the late stages of a burst are planned 0.05 to 0.1 ms later, and commit 0.2 to 0.5 ms slower. Probably they miss a sync. `squeeze` and 16,384 ToRs were not traced |
| Behind `greedy` | Seven mixes are new, five of them by 4 to 6% at p99. On four, the stages of 0.5.0 do no better on today's links. On seeds 80010, 80174 and 80327 they do, by 5.7%, 4.7% and 0.7 points. That was not traced |

Rehearsals of flows also take longer: `collective` at 512 ToRs took 7.7 core-seconds against 3.4, in one run each on a busy machine.

## The last measurement

`5b901a8` against `328eca97`, in turn, three runs each. The host was busy: the hypervisor took 3 to 15% as much time as a run used. p99 in ms, with unmet needs in brackets:

| | `drift` | `squeeze` | `shift` | `squeeze` beside six |
|---|---|---|---|---|
| 0.5.0 | 16.5, 14.3, 15.4 | 77.2 (1,005), 28.4, 27.0 | 20.6, 20.1, 20.8 | never (22,697), 38.2, 78.7 |
| Now | 18.5, 13.7, 20.6 | 37.5, 49.3, 46.1 | 33.2, 28.5, 22.7 | never (4,791), 108.7 (3,826), 71.4 (23) |
| Ratio of medians | 1.20 | 1.62 | 1.37 | 1.38 |
| The same at `38bedd95`, on a quiet host | 0.98 | 1.41 | 1.11 | 1.73 |

On the quiet host the medians of `38bedd95` were 12.6, 24.4, 18.6 and 37.3. One measurement cannot tell whether the later fixes cost more, or whether this code only suffers more from a busy host. The manual gives the later figures.

## The rehearsed figures of 0.8.0

They were measured again at `f3cab7b4`, by the methods of `bench/reproduce` and the manual. These moved, and the others came out the same.

| Figure | Before | After |
|---|---|---|
| Scale of `drift` at 97 ToRs, with the spines | 2.42 | 2.43 |
| Scale of `training` without the spines, which takes about a point off its gains | 1.7 | 1.71 |
| Gain on `alltoall`, ramped; with fillers from the start | 0%; -5% | -1%; -6% |
| Gain on `incast` | -8% | -7% |
| `collective` at 512 ToRs, p50 and slowest, ms | 157, 179 | 156, 180 |
| `collective` at 4,096: p50 and p99; the rival's p99 | 174, 215; 202 | 173, 213; 203 |
| The coflows' p50 with and without the spines, ms | 2.39, 2.83 | 2.20, 2.75 |
| Iterations on duplex switches, ms | 1,966, 1,775, 1,953 | 1,971, 1,765, 1,952 |
| `helios` on `squeeze`, direct share; p99 of `adaptive` on `noisy` | 0.179; 12.0 | 0.174; 12.1 |
| Mixes of 500 on which `greedy` is ahead | 17 | 14 |
| A slowed planner's useful circuits a second | 39,000, 17,500, 13,000 | 40,000, 18,000, 13,500 |
| Gaps that packets reversed, with room in the buffer: drops, slowest flow, queueing | 60, 16, 14 | 41, 3, 26 |
| p99 of `drift` and `shift` on rehearsed machines, perhaps by other seeds | 48, 42 | 46, 43 |

The README's least gain for a training iteration was 2%, where its table gives 1.4. It now says 1.

Some of the reversed gaps are wider than the ties that were fitted to them, and the manual now says so. Still only one verdict of the 400 was wrong, so the ties were left.

With `fill_from_percent = 0`, the searches for `fanin`, `fanout` and `alltoall` were stopped after 5 to 10 core-minutes each. Two single rehearsals, 1% apart, found each edge, so lighter loads were not tried.
The gains in load of `flows`, the coflows and Opera's trace, and the mean drops of the 500 mixes, were not measured, and the manual calls them those of 0.7.0.
Nor were the figures at 16,384 ToRs, which need a build that charges elapsed time, or the two comparisons of random fabrics with packets.

## The live loop of 0.8.0

`c956aa76` (0.7.0) against `41b3bb65`, in turn. These are p99 in ms, and no need went unmet.

| | `drift` | `squeeze` | `shift` | `squeeze` beside six | Withheld, s |
|---|---|---|---|---|---|
| 0.7.0 | 12.2, 12.2, 15.9 | 16.3, 16.6, 31.5 | 17.7, 17.9, 29.0 | 18.1, 18.2, 72.0 | 1, 3, 101 |
| Now | 12.2, 15.3, 24.0 | 20.2, 24.3, 28.2 | 23.1, 26.0, 24.9 | 20.8, 22.1, 45.8 | 1, 13, 96 |

Only the first pair had a quiet host. An earlier series, at `00395f37`, had medians of 13.0, 22.5, 22.2 and 29.6 against 13.2, 18.1, 18.2 and 22.4. So bursts are 4 to 5 ms slower than in 0.7.0, and the noise hides whether the last fixes added to that.
The rehearsed figures above were not measured again after the fixes of 3298 and 3299, which change the link model.

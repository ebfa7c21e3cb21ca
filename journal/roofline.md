# Each step beside its limit

4,096 ToRs on one shared 32-core virtual machine. Hops are `of_p99_ms` of `retarget_hops` in `summary.json`. The limits are computed from the machine's costs: 33 µs for a
message to a sleeping peer, 0.34 ms to sync 150 kB, and 30 to 80 ns to place a need.

## Now

Medians of six 2 s runs, on a machine that ran nothing else. [burst-timeline.md](burst-timeline.md) and [waking-and-page-faults.md](waking-and-page-faults.md) say how each step came down.

| Step, ms | Limit | `shift` | `squeeze` | What it waits for |
|---|---|---|---|---|
| `meter` (from an earlier series of three) | 0.05 | 0.1 | 0.3 | The second read |
| `report` | 0.05 | 0.4 | 0.7 | The leader's loop, which also writes earlier stages |
| `queue`, `plan` | 0.7 | 2.9 | 2.7 | One planner thread |
| `commit` | 0.5 | 1.3 | 1.6 | A sync that has begun, and then its own: 0.55 to 0.75 each |
| `command` | 0.1 | 0.6 | 0.3 | Applying, sixteen writes, and two switches to a core |
| **p99** | 12.0, 11.6 | 17.15 | 17.15 | |

p99 in ms of 3 s traces with fresh seeds, each version in turn with the bare loop:

| | `drift` | `squeeze` | `shift` | `squeeze` beside six busy programs | Cores on `squeeze` |
|---|---|---|---|---|---|
| Bare loop | 12.18, 12.16, 12.28 | 14.6, 14.3, 15.0 | 16.0, 17.1, 16.8 | | 11.8 |
| 0.3.0 | 16.7, 14.3, 14.9 | 25.8, 20.5, 24.5 | 24.1, 23.3, 21.4 | 62.6, 42.6, 42.8, with 7, 20 and 0 unmet | 20.4 |
| **0.5.0** (`b0045f8`) | 12.28, 12.32, 12.48 | 18.3, 19.7, 16.7 | 18.4, 17.6, 17.1 | 19.7, 37.1, 21.5 | 20.0 |

So no case is slower than in 0.3.0. `drift` is 0.1 ms from the bare loop, `shift` 0.8 and `squeeze` 3.7. The bottleneck is the planner's one thread, and then the commit. The cores stay at 20,
against a target of 14: what the agents saved, the link model took.

Another series, on a machine that lost 1 to 5% to its hypervisor, most in the runs of the newer code. One round of the older was lost, as the bare loop's circuits would not score.

| | `drift` | `squeeze` | `shift` | `squeeze` beside six | `shift` at 8,192 ToRs |
|---|---|---|---|---|---|
| Before the work on bursts (`cbb41a8`) | 12.4, 13.1 | 19.0, 20.9 | 20.1, 21.1 | 22.4, 36.9 | 33.0, 35.5, 29.8 |
| The bare loop beside that | 12.0, 12.0 | 14.1, 14.4 | 16.8, 18.0 | | 21.9, 19.5, 21.8 |
| After (`08d268c`) | 14.1, 13.0, 14.1 | 17.8, 20.8, 25.1 | 17.1, 16.9, 17.7 | 24.9, 28.7, 35.2 | 27.3, 26.8, 21.9 |
| The bare loop beside that | 12.5, 12.2, 13.4 | 14.8, 14.5, 15.9 | 17.6, 16.7, 18.1 | | 20.1, 20.8, 21.0 |

There `shift` is level with the bare loop, `squeeze` has gained nothing, and `drift` is worse than before, by more than the bare loop's own noise. Agents that look for input on a timer may suffer more
from a stolen core; that was not tested.

The last series, on the quietest machine. It lost under 1% in the runs of 0.5.0, and 1 to 2% in those of 0.3.0.

| | `drift` | `squeeze` | `shift` | `squeeze` beside six |
|---|---|---|---|---|
| 0.3.0 | 17.2, 15.2, 16.9 | 27.7, 20.0, 20.1 | 19.9, 20.7, 21.5 | 56.9, 66.6, 44.0, with 61, 5 and 0 unmet |
| **0.5.0** (`eceaa1e`) | 12.4, 12.1, 12.4 | 16.5, 16.8, 16.6 | 19.0, 16.8, 17.1 | 18.0, 20.2, 22.3 |
| The bare loop beside that | 12.0, 12.1, 12.2 | 14.5, 14.0, 14.4 | 15.6, 15.6, 16.2 | |

## Before the work on bursts

| Step, ms | Limit | `shift`, 16 hosts | `shift`, 8 hosts | `squeeze`, 8 hosts | What it waits for |
|---|---|---|---|---|---|
| `detect` | 0.45 | 0.45 | 0.45 | 0.43 | Two counter reads |
| `meter` | 0.05 | 0.65 | 0.77 | 0.25 | Making a host's rows |
| `report` | 0.05 | 1.33 | 2.37 | 1.98 | The leader's loop, which also writes earlier stages |
| `queue`, `plan` | 0.7 | 3.84 | 3.24 | 4.71 | One planner thread |
| `commit` | 0.5 | 2.62 | 2.64 | 2.77 | Syncs: 0.7 to 1.7 ms at p50, and 3 to 6 at p99 |
| `command` | 0.1 | 0.76 | 1.52 | 0.43 | Sixteen writes in turn, and a switch that is still preparing |
| `release` | 0.05 | 0.18 | 0.18 | 0.08 | |
| `dark` | 10 | 10.08 | 10.11 | 10.11 | |
| `confirm` | 0.1 | 0.41 | 0.88 | 0.22 | |
| **p99** | 12.0 | 20.2 | 22.0 | 20.9 | |

Each column is one run, and not the worst: with 8 hosts, while the machine was being starved, `shift` took 26.6, `squeeze` 48.3 and `drift` 44.1. Beside the first column,
0.4.0 took 22.3, and a bare loop with the same hops and syncs and nothing else took 15.9. That loop took 15.6 on `squeeze` and 12.8 on `drift`.

`shift` then missed its target of 16.3 by 4 ms or more. Planning, the commit and the report made up three quarters of the delay above the dark time.

My guesses at the time, of which only the second led anywhere:

1. Put the needs that evict in the first stage of a burst. They alone wait for the commit, and now may be planned last.
2. Find why a commit takes two to three times the median sync. Stamps at the followers would tell.
3. Send a burst's changed pairs in place of whole rows, or have the planner's thread read reports itself.

### On a machine that ran nothing else

p99 in ms, of 3 s traces with fresh seeds, each version in turn with the bare loop. The first runs of each series lost the most time to the hypervisor.

| | `drift` | `squeeze` | `shift` | `squeeze` beside six busy programs | Cores on `squeeze` |
|---|---|---|---|---|---|
| The limit | 10.8 | 11.6 | 12.0 | | |
| Bare loop, beside the 0.5.0 runs | 12.4, 12.1, 20.0 | 14.8, 15.1, 14.7 | 16.0, 17.0, 17.3 | | 12 |
| 0.4.0 | 69.9, 15.6, 14.4 | Never, 37.5, 31.5 | 25.4, 23.1, 24.0 | Failed, never, 45.7 | 23 |
| **0.5.0**, in turn with that | 14.5, 12.6, 12.4 | 21.5, 19.5, 20.2 | 19.5, 22.7, 21.5 | 35.6, 23.8, 25.1 | 20 |
| 0.3.0, in another series | 26.6, 15.3 | 30.8, 18.9 | 24.1, 19.2 | 84.5, 48.4 | 19 |
| 0.5.0, in turn with that | 12.5, 12.5 | 19.1, 18.5 | 20.6, 21.2 | 24.3, 21.4 | 20 |

That series lost its first round, as the bare loop's circuits would not score while the machine was starved. Against the one quiet run of 0.3.0, `drift` and the crowded case are clearly
better, `squeeze` is level, and `shift` is 2 ms worse. So "never slower than 0.3.0" was not yet shown.

Each of these was changed by itself, three runs of about 2 s each:

| Change | `squeeze` | `shift` | Verdict |
|---|---|---|---|
| 16 hosts | 52.8, 33.8, 32.8 | 19.8, 20.5, 19.1 | |
| 8 hosts | 20.5, 22.5, 20.1 | 21.0, 20.7, 21.3 | Kept: 1 ms worse on `shift`, and 2 cores fewer |
| 8 hosts, with huge pages | 19.2, 22.5, 21.3 | 21.0, 20.7, 19.8 | Nothing |
| *Another machine, which lost 3 to 14% to the hypervisor:* agents and switches share 16 cores | 23.8, 28.2, 27.3 | 24.2, 27.3, 21.0 | |
| Each ToR agent has a core of its own | 19.5, 28.5, 23.7 | 21.1, 21.7, 21.9 | Kept |
| And those agents poll | 32.4, 31.5, 23.4 | 21.6, 32.2, 24.1 | No gain, for 3 to 6 more cores |
| And the replicas poll | 27.1, 28.1, 29.9 | 22.6, 21.5, 20.3 | No gain |
| And the switches poll, two to a core | 34.0, 35.5, 30.4 | 31.5, 24.0, 20.2 | Worse |

The guess behind polling was a profile in which 38% of an agent's thread was in the kernel's unlock after a wake-up. Polling agents did take a core off the switches, from 4.4 to 3.4. But the delay
is elsewhere, and on a shared host a core that never sleeps may be taken away more often. The patch is `paths/polling.patch`; it deserves another try on real hardware.

`squeeze` commits about 1,200 stages a second, and each can cost a message from each of 16 switches to each of 8 hosts. That, and not the work for each move, is probably why
the switches still take 4 to 5 cores. Fewer, larger confirmations were not tried.

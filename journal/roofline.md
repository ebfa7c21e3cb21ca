# Each step beside its limit

4,096 ToRs on one shared 32-core virtual machine. Hops are `of_p99_ms` of `retarget_hops` in `summary.json`. The limits are computed from the machine's costs: 33 µs for a
message to a sleeping peer, 0.34 ms to sync 150 kB, and 30 to 80 ns to place a need.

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

**`shift` misses its target of 16.3 by 4 ms or more.** Planning, the commit and the report make up three quarters of the delay above the dark time.

Next, in order of what they could save:

1. Put the needs that evict in the first stage of a burst. They alone wait for the commit, and now may be planned last.
2. Find why a commit takes two to three times the median sync. Stamps at the followers would tell.
3. Send a burst's changed pairs in place of whole rows, or have the planner's thread read reports itself.

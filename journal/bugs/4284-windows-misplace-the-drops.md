# 4284. In windows, `capacity` blamed the wrong racks, and overstated their shares

The sentence on where the drops came from was wrong, and so was `bottleneck` in the JSON. The scale was not affected.

**Found by** a model that tested the windows on a trace whose answer is known.

**How it showed.** The trace has 40 minutes, and four equal bursts: into ToR 0 at 400 s, ToR 1 at 1,000 s, ToR 2 at 1,600 s and ToR 3 at 2,200 s.

```python
rows = [(i * 46_000, i % 16, (i + 1 + i // 16 % 7) % 16, 1000, 40_000) for i in range(52_000)]
rows += [((400 + 600 * dst) * 10**6, src, dst, 500 * 10**9, 20 * 10**6) for dst in range(4) for src in range(8, 16)]
print("start_us,src,dst,bytes,duration_us", *(",".join(map(str, row)) for row in sorted(rows)), sep="\n")
```

```toml
tors = 32
link_gbps = 400
static.spines = 0
rotor.spines = 0
demand_aware = {spines = 8, duplex = true, reconfiguration_us = 25000}
packet = {gbps = 3200, oversubscription = 3}
```

With `--unbroken`, each of the four ToRs has 25% of the drops. In windows:

| Options | It said | What was wrong |
|---|---|---|
| `--policy adaptive` | 25% of the drops came from 0:36:39 to 0:36:40, most at ToR 3 (50%) and ToR 2 (50%) | ToR 2's burst was ten minutes earlier, in the warm-up |
| `--policy none --max-dropped-share 0` | 90% of the drops came from 0:16:39 to 0:16:58, most at ToR 0 (50%) and ToR 1 (50%) | That burst is one of four, and ToR 0's was in the warm-up |

On three hours of generated flow records at 32 ToRs, windows gave one ToR 100% of the drops. The unbroken search gave it 80%, and another 20%.

**Causes.** The bottleneck was read from the charts of one window.

1. The ToRs' totals were taken only at the end of a run, and so included the warm-up.
2. A trial ended once its allowance was spent, so the share of the time was of the windows that had been played.
3. A rack's share was of one window, while the share of the time, in the same sentence, was of several.
4. A window that was stopped because a flow outlasted it had no charts. If it had dropped most, nothing was named.

**Fix.** A run now keeps a `DropLog` of when and where it dropped after its warm-up, for which the fast engine takes each ToR's totals as the warm-up ends, and when it is stopped.
The trial that sets the limit is played again in every window, and the logs are added up. One function finds the bottleneck in that sum, and in the log of an unbroken trial. The price is one more pass over the trace.

Both ends of the time now have one form. They could differ, as in "from 399.36 s to 0:36:42".

**Not chosen.** A second rehearsal of each warm-up alone could have been subtracted, with no change to the engine. It costs a third more, and a run that ends there drains its buffers, so its drops are not quite those of the warm-up.

**Tests.** In `tests/e2e/test_capacity_windows.py`, these failed without the fix: `test_the_bottleneck_has_each_drop_of_the_whole_trace_once`, `test_a_flow_that_outlasts_its_window_hides_none_of_its_drops` and `test_both_ends_of_the_time_have_one_form`.

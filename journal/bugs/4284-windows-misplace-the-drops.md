# 4284. In windows, `capacity` blames the wrong racks, and overstates their shares

**Open.** The scale that it finds is not affected: it equalled that of `--unbroken` in all three comparisons. The sentence on where the drops came from is wrong, and so is `bottleneck` in the JSON.

**Found by** a model that tested the windows on a trace whose answer is known.

**How it shows.** The trace has 40 minutes, and four equal bursts: into ToR 0 at 400 s, ToR 1 at 1,000 s, ToR 2 at 1,600 s and ToR 3 at 2,200 s.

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

| Options | It says | What is wrong |
|---|---|---|
| `--policy adaptive` | 25% of the drops came from 0:36:39 to 0:36:40, most at ToR 3 (50%) and ToR 2 (50%) | ToR 2's burst was ten minutes earlier, in the warm-up |
| `--policy none --max-dropped-share 0` | 90% of the drops came from 0:16:39 to 0:16:58, most at ToR 0 (50%) and ToR 1 (50%) | That burst is one of four, and ToR 0's was in the warm-up |

On three hours of generated flow records at 32 ToRs, windows gave one ToR 100% of the drops. The unbroken search gave it 80%, and another 20%.

**Likely causes,** from reading the code.

1. `take_bottleneck` leaves the warm-up out of the series, but `worst_tors` and the summary's dropped bytes include it.
2. `WindowedTrial` skips the remaining windows, and stops adding, once the allowance is spent. So the share of the time is of the windows that were played.
3. A rack's share is of one window, while the share of the time, in the same sentence, is of several.

**What would fix it.** Play every window of the trial that sets the limit, take each ToR's drops after the warm-up, and add them up over the windows.

A lesser fault: the two times can have different forms, as in "from 399.36 s to 0:36:42".

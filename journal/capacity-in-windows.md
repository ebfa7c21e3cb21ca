# `capacity` cuts a long trace into windows

## The problem

A buyer has a day of flow records. One rehearsal of it uses one or two cores, and a search made about 11 of them in turn, and then up to 90 at lighter loads. That took hours at 256 ToRs.
[A cheaper link model](link-model-follows-change.md) left a day near its limit at a few hundred core-seconds, which is still minutes for each trial. The trace and the packet fabric are those of that entry.

## The design

A trial plays windows of ten minutes side by side, each after five minutes of warm-up, and adds up their drops. It fails once the sum passes what the *whole* trace may drop.

- **The threads make no difference.** Windows are taken in a fixed order, by the bytes of their busiest ToR. Only the shortest run of them that passes the allowance counts. A window is given up as soon as those before it have dropped too much, since it can then never count.
- **No window is skipped** in a trial that is carried. A policy can drop more at a lighter load, so a window that was clean at a heavier one proves nothing.
- **Nothing is stored for a window** but the place of its first row. Its rows are read and scaled when it is played, so a search holds no file for each window. The limit of 2^62 bytes then applies to a window. It had capped the day's scale at 6.
- **Lighter loads** are at most three, in bands 6 to 12%, 12 to 24% and 24 to 48% below the answer, and only where bisection has not been. It left one or none to try in these runs.
- **The search overshoots less.** It went 1, 2, 8. Nothing can stop a window in its warm-up, and overload is the dearest thing to rehearse, so with windows it goes 1, 2, 4, 8, 32.

`rehearse` is never cut, because joined windows have no one history of circuits to check or score.

## How long a warm-up

I began with windows of five minutes and 30 s of warm-up. On two hours of seed 2 that gave 3.50, against 3.36 unbroken. The busy spell there lasts from 5,361 to 5,481 s. These are the terabytes dropped in it, by when the rehearsal began:

| Began at, s | 30 | 2,000 | 3,500 | 4,500 | 4,800 | 5,070 | 5,200 | 5,300 |
|---|---|---|---|---|---|---|---|---|
| At 3.4 times | 18.7 | 22.0 | 21.4 | 20.4 | 21.4 | 21.1 | 19.6 | 19.1 |
| At 3.5 times | 24.1 | 25.3 | 24.2 | 24.1 | 24.7 | 25.7 | 26.6 | 22.6 |

A window whose warm-up began at 5,370 s, inside the spell, dropped 14.1 and 16.3 after 5,400 s. The others dropped 14.0 to 16.7, and 16.6 to 20.1. A fabric that starts dark during a surge gives the surge its circuits at once, which flatters it.
From five minutes before, the start makes no difference beyond the scatter. That costs half as much again as the trace itself. Ten and five minutes gave 3.47 there, for 145 core-seconds against 118.

## Against an unbroken search

At 256 ToRs under `adaptive`, on a loaded machine. The thin fabric has four one-way circuits that move in 10 ms, and a core that is six times oversubscribed.

| Trace | Fabric | Unbroken | In windows | Core-seconds, unbroken and in windows |
|---|---|---|---|---|
| An hour, seed 3 | Packet | 3.47 | 3.46 | 49, 63 |
| An hour, seed 4 | Packet | 2.62 | 2.62 | 33, 34 |
| An hour, seed 5 | Packet | 3.46 | 3.50 | 48, 62 |
| An hour, seed 3 | Thin | 3.18 | 3.18 | 49, 67 |
| Two hours, seed 2 | Packet | 3.36 | 3.47 | 101, 145 |

The aim was 3%, and the last misses it. There the unbroken trace is itself ragged. It may drop about 23.4 TB:

| Scale | 3.33 | 3.35 | 3.37 | 3.38 | 3.39 | 3.40 | 3.41 | 3.42 | 3.43 | 3.45 | 3.47 | 3.49 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Dropped, TB | 21.2 | 19.5 | 18.8 | 19.9 | 23.4 | 21.7 | 20.5 | 21.8 | 24.0 | 22.0 | 21.2 | 26.7 |

Bisection happened on 3.39 and 3.43, the two loads below 3.49 that fail. So an answer for such a trace is good to about 3% with or without windows.

Nothing was compared on a fabric with rotors. There, an hour at 256 ToRs had finished only two or three trials after three minutes, either way, because of [the planner's cost](link-model-follows-change.md#what-stands-in-the-way-now).

## Weighed and not built

A search on the 32 worst windows alone, with the answer then confirmed on all. By my count it needed two or three whole passes and some 400 runs of the dearest windows, against about seven passes for plain bisection, where failing trials already end early.
The two came within 15% on paper, so the simple one stayed.

## The racks and the time

The lightest trial that failed gives them, from its log of drops: the shortest time with nine tenths of its drops, and the ToRs that dropped nine tenths, up to five. If that trial was stopped early, it is played once more to its end.
With windows it is always played once more, in all of them. At first they were taken from the window that dropped most, with its warm-up, which [blamed the wrong racks](bugs/4284-windows-misplace-the-drops.md).

## A whole day

`capacity --policy adaptive` at `f1dc94f4`, on an otherwise idle virtual machine with 32 AMD EPYC cores. The trace is a day at 256 ToRs, with 3.09 million rows, of seed 1, on the packet fabric.

| Run | Seconds | Core-seconds | MiB | Answer |
|---|---|---|---|---|
| While the hypervisor withheld some time | 177 | 4,877 | 1,153 | 2.32 |
| Quiet | 152 | 4,295 | 1,150 | 2.32 |

A third run was stopped after 10 s, when the time set aside for these ran out. Both searches made 11 trials of 144 windows, and named ToR 87, as a receiver, from 2:10:24 to 2:18:25.

The aim of 120 s is missed. The search keeps 28 of the 32 cores busy, and would take 134 s on all of them, so it needs less work and not only a better spread.

These runs came before the last trial was played in every window.

**They could not be repeated.** The same trace on the packet fabric, with its 400 Gb/s circuits, later gave 3.43 for 1,238 core-seconds, and no change in between explains that.
With `link_gbps` left at 100, twenty minutes around ToR 87's spell drop 46 TB at 2.34 times, and none with 400. Three windows cost four to five times as much. So those runs probably had the slower circuits.
That harder case has not been searched again. There over half of the time is in the planner's searches for paths.

## Fewer passes

The day again, with 400 Gb/s circuits, on three or four threads of a busy machine. A pass costs from 55 core-seconds at the trace's own load to 185 at the answer.
The profile of one window is flat, with nothing above 10%, so I went for fewer and shorter passes.

| Change | Gain |
|---|---|
| At most 96 windows, here of 15 minutes, so that a quarter of what is played is warm-up and not a third | The first pass took 47 core-seconds in place of 56, side by side. The pass that fails at 4 times took 33 in place of 19, in separate runs |
| A step goes no further than where a power law through the last two carried trials' drops reaches the limit | 7 trials in place of 11. It went 1, 2, 4, 2.83, 3.15, 3.43, 3.46 |
| A trial that would end the search by failing is played to its end at once | No second pass for the bottleneck. The attempt that it replaces had cost 103 |
| All three | 722 core-seconds in place of 1,238, with the same answer and the same racks |

That is one run each, and 3.43 was a lucky estimate. On smooth synthetic curves, `scale_search_test.cpp` requires a quarter fewer trials than bisection. The curve only ever shortens a step, since the drops of a light load say nothing of a sharp knee ahead.

On the two hours of seed 2, windows now give 3.45 and an unbroken search 3.47. The unbroken search is still bisection, and it had given 3.36, before changes to the controller's reports. So the earlier gap of 3.3% was that search's own scatter, which remains.

## Checked again, on fresh seeds

By a model that had not built it, at 256 ToRs on a loaded machine. The mixed fabric has three classes: a quarter of the racks with eight circuits of 800 Gb/s, a quarter with four of 400, and half with none.

| Fabric | Minutes | Seed | Unbroken | In windows | Core-seconds, unbroken and in windows |
|---|---|---|---|---|---|
| Packet | 60 | 7621 | 3.90 | 3.96 | 54, 69 |
| Packet | 60 | 7625 | 3.86 | 3.82 | 40, 58 |
| Packet | 120 | 7623 | 3.62 | 3.64 | 89, 138 |
| Mixed | 60 | 7622 | 2.23 | 2.23 | 28, 54 |
| Mixed | 120 | 7624 | 2.42 | 2.43 | 83, 111 |
| 64 rotors | 60 | 7626 | 3.08 | 3.08 | 51, 75 |
| Recommended | 40 | 7627 | 3.47 | 3.46 | 335, 350 |

The worst is 1.5% off, and each pair named the same rack first. A day of seed 7601 on the packet fabric took 1,080 core-seconds and 250 MiB on four threads, in nine trials.

An hour at 4,096 ToRs, of seed 7602, took 37 core-seconds on the default fabric, 32 on the packet fabric, and 68 with its circuits at 100 Gb/s. So the 74 that was [timed before](link-model-follows-change.md#on-a-quiet-machine) probably had the slower circuits too.

With those, a quarter of a window near the limit is in `Trial::connect`, which stalls as it copies what it has just written. Writing the fields in place gained 3%, as the next vector load of the port table stalled instead. It was not kept.

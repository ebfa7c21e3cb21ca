# Going around a node that stalls

## The problem

A paused machine closes no connection. On 32 machines, a stall of 50 to 400 ms under a collector or a demand-aware switch gave a
p99 of 36 ms to "never". The leader went on giving a silent switch circuits for `quiet_after_ms`, 250 ms, and many needs are
shorter than that. A host waited for its collector three quarters of `stale_after_ms`, which `cluster init` raises to 100.

The aim was to serve such needs elsewhere within 60 ms, and to add at most 3 ms to the run's p99.

## Switches

| Option | Why or why not |
|---|---|
| Lower `quiet_after_ms` | Not tried. It also makes every host route around the spine, and the planner replace all its lit circuits. One late message would move a sixteenth of the fabric |
| Report each unlit circuit as stuck | Not built. It needs no change to the planner, but new circuits would still go to that spine first, and each would lose a commit |
| **A third state: lit circuits count, unlit ones do not, and nothing moves** | Kept. A false alarm costs only the moves in flight, so the wait can be short |

The leader times a switch only while it has moves outstanding, and only from a heartbeat that it sent after 5 ms of silence. A busy
switch reports more often than that, so under load this adds almost no messages, and an idle fabric adds none. Timing from the last
message heard would make a leader that had been paused blame every switch. For the same reason at most a quarter may count as stalled.

## Collectors

A host now leaves after three report periods, counted in reports that it has sent and not by its clock, so that its own pause does
not count. It sends the next collector an empty report once a second, which keeps TLS's handshake out of the move. Sending every
urgent report to two collectors would hide a stall entirely; it was not built, as it doubles their packets all the time.

**A wrong guess.** The wait first ignored `stale_after_ms` altogether. The manual's example of lost reports then failed: with
`stale_after_ms = 10000` the hosts now moved as quickly as by default, and that candidate won on direct share, 0.69 to 0.61. So most
of what the example credits to refusing stale rows comes from changing collectors, as [found before](lost-reports.md). The wait is now
at least a quarter of the setting, which leaves it at 30 ms up to 120.

## Results

Rehearsed at 512 ToRs, 5 s traces, one seed. The longest wait of the run in ms, with the needs never met in brackets.
"Far" is `bench/far.toml`. The later build also has other changes to the planner and the switches.

| Pause | `drift` | `squeeze` | `drift`, far | `squeeze`, far |
|---|---|---|---|---|
| None, 0.3.0 | 25 | 27 | 32 | 36 |
| A collector for 400 ms, 0.3.0 | 42 | 39 | 90 | 97 |
| A switch for 50 ms, 0.3.0 | 62 | 62 | 70 | 69 |
| A switch for 400 ms, 0.3.0 | Never (51) | Never (40) | Never (56) | Never (58) |
| None | 36 | 30 | 41 | 36 |
| A collector for 400 ms | 37 | 37 | 43 | 49 |
| A switch for 50 ms | 40 | 40 | 46 | 50 |
| A switch for 400 ms | 41 | 40 | 48 | 86 |
| Both for 400 ms | 40 | 41 | 51 | 86 |

The 86 ms is a ToR that wanted 16 circuits while 15 spines worked. p99 rose by 0.3 ms at most. With `bench/128-machines.toml` at
4,096 ToRs, pausing both for 400 ms took p99 from 25.5 to 26.0 on `drift`, and from 30.4 to 30.9 on `squeeze`, where one need was never
met without the pause and two with it. In a run of 1.8 s there, the longest wait at the pause was 52 ms, and one healthy switch was
called stalled once.

Live at 128 ToRs, on a machine with a load average of 55 to 75, stopping both for 400 ms left 13 to 20 needs unmet in each of four runs of
0.3.0. In four runs with this change none was, and the longest waits were 44 to 74 ms, against 55 and 57 with no fault.

## Rolling restarts

In rehearsal, restarting the controllers and collectors 200 ms apart loses no need, and lost none in 0.3.0. Live it slowed the whole
run, in both. The faults were in the command:

- Its probe for readiness asked for no events by naming a position, which a node ignores until the asker knows its boot. So every
  node sent its event history, twice for each process that was restarted.
- It took the controllers in order, so the lead could move five times. The leader now goes last.
- A collector said that it was ready as soon as it ran. The next was then stopped while no replica had yet asked the first for rows.

The shared machine could not settle the result. Of 22 live restarts after the change, 10 left no need unmet; five of those replayed a trace
that the forecaster had seen. The others left 1 to 206, at a load average of 55 to 88, where runs with no restart left up to 311.

Measured again at 4,096 ToRs, on a 32-core machine with no other work: 5 s of traffic, and `cluster restart controller collector` from 0.5 s.
The first column is before the hosts got their agent thread, and the second after. Needs never met:

| | Before | After |
|---|---|---|
| `drift`, of 399,445 | 0, and 0 with no restart | 0 |
| `squeeze`, of 720,429 | 5, and 0 with no restart | 3 and 98; 7 with only the collectors restarted |

So the target of none is met on `drift` and missed on `squeeze`. The losses come late in each sequence, at about the time when the second of the two
collectors restarts, and waits then reach 110 to 130 ms. A likely cause, not tested: a host that has left its collector asks for it again only once
a second, so when the second stops, every host must open a connection to the first and send it all its rows at once. The next thing to try is to
restart a collector only after the hosts of the one before have returned to it.

That guess was never confirmed. With lighter hosts and loops, five restarts on `squeeze` left no need unmet, with nothing changed in the reporter, so a quicker return to the home collector was not kept.
Their p99 was 21 to 28 ms, against 19 to 21 with no restart.

## Live at 4,096 ToRs

On a quiet 32-core machine, one or two runs each.

| Fault | `drift` | `squeeze` |
|---|---|---|
| A collector and a switch paused for 400 ms: longest wait in the first 300 | 41 ms | 42 ms |
| The run's p99 with that, and without | 12.2, 12.3 | 17.7, 16.8 |
| Twelve busy programs: p99, with no need unmet | 15.8, 17.4 | 34.1, 34.1 |
| A host killed: until a live sender has its receive ports | 1,038 to 1,040 ms | |

The last row was 1,050 to 1,076 ms at a load average of 32. On a host that also took cores away from the machine, twelve busy programs left 8,096 and 13,687 needs of `squeeze` unmet. There a run with no such program left 49,786.

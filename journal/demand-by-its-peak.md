# Demand by its peak

An operator's change was judged by the rows of one instant. A lull, a stall or a reboot then looked like room, and the circuit was gone when the traffic came back: [2301](bugs/2301-drain-in-a-lull.md) to [2303](bugs/2303-restart-in-a-stall.md).
Drains, steps and restarts each had their own guards against some of that.

Two rules replace most of those guards.

- `PeakRows`: a change that nothing will undo must leave room for each pair's peak of the last five seconds. A peak does not age while either end is silent.
- `CircuitFaults::is_dead`: only an outage that came before the request can end its wait.

A ToR that does not report still holds such changes up, since it may have begun to send more.

| Choice | Why |
|---|---|
| A rate is noted only when it falls | A row stands until the next, so the newest row holds the rest |
| Every replica keeps peaks, and gives them to a new planner | Refilling them would hold every change for five seconds after an election. A staged schedule replaces its planner more often than that |
| Other pairs' peaks add at most what their sender has had without circuits at one time | A plain sum of peaks grows with every partner that a sender has had, so no drain would end under moving traffic |
| A schedule takes back its own circuits by present rates | It would otherwise fall five seconds behind the phases that it was written for |
| So does a move for a pair that is losing traffic | Sure loss outweighs possible loss |

## What is worth a trial

The cautious estimate, applied to peaks, held a third of the harmless drains under pausing traffic, and all under flows ([3060](bugs/3060-drain-under-flows-never-ends.md)).
A change that it refuses is now tried if the present rates surely fit, as they do in a lull, and `Outlook`, which keeps no margins, finds one of two things:

- The peaks fit without the circuit.
- They do not fit even with it. Then they are those of flows, or of pairs that take turns, and say nothing.

So steady traffic is judged as strictly as before, and a trial risks only what 0.7.0 lost for good. None begins this way while a silent ToR keeps its peaks, with real ToRs, or after a failure: trying again in each lull lost a burst every second.

## What failed

- **Five seconds on every fabric.** The fault simulation has leases of 33 to 50 ms, and 13 of its first 24 seeds did not converge in their second. The span is now five leases where those are under a second. The simulation is unchanged.
- **Allowing 375 ms for an outage to be noticed.** A host that was cut off 300 ms after a drain began then counted as dead already, and lost its circuit. It is now two heartbeats. So a part that freezes just before a drain counts as frozen after it, which is the safe error.
- **Judging a schedule's own disconnects by peaks.** The manual's example took 4.9 s for a step that is due at 250 ms.
- **Periods that counted from the planner's start.** The two engines then ended one drain at different times. They now count from the first traffic. The fast engine also assumed that a drained part is in use until its last circuit goes, which made 250 ms of the difference.

## Against 0.7.0

`bench/search/changes.py --first 10000 --seeds 2250` draws fabrics of 8 to 136 ToRs, and lowers each load by quarters until 0.7.0 drops nothing in the half second before the change. It looks again 3.5 to 4 s after it.
A case that either program drops in before the change is left out. The first 400 seeds had been run once before, and led to the limit of one failed trial. The run was made before the last mends of trials.

| Cases | How many | Left dropping by 0.7.0 | Now | Still done, of those that 0.7.0 ends with no loss |
|---|---|---|---|---|
| All | 2098 | 332 | 30 | 1114 of 1245 |
| Steady | 1052 | 65 | 6 | 474 of 529 |
| Pausing | 1046 | 267 | 24 | 640 of 716 |
| 136 ToRs | 91 | 18 | 1 | 50 of 54 |
| A static or rotor spine | 223 | 52 | 2 | 114 of 131 |
| A ToR | 253 | 46 | 4 | 124 of 136 |
| A step that disconnects | 219 | 41 | 0 | 100 of 111 |
| A step that connects | 206 | 18 | 2 | 110 of 136 |

So both aims are missed: 1.4% are left dropping ([3116](bugs/3116-some-changes-still-drop.md)), and 89.5% of the harmless changes end. A rehearsal cannot ask for a pin or a restart, so the search has none. No case was run on real processes.

## Cost

Before there were trials, 400 seeds of a search that is now part of `bench/search/changes.py` were run against 0.7.0, on 12 to 32 ToRs, before the fixes to the emulation in the same release. 173 cases dropped nothing before their drain.

| In 0.7.0 | Now | Steady | Pausing |
|---|---|---|---|
| Done with no loss | Done with no loss | 22 | 36 |
| Done with no loss | Waits | 4 | 27 |
| Left dropping | Waits | 1 | 36 |
| Left dropping | Left dropping | 0 | 1 |
| Waits | Waits | 46 | 0 |

**So only 58 of 89 harmless drains ended without force, where the aim was nine in ten.** In 0.7.0 every drain under pausing traffic went ahead, and 37 of 100 did harm. They now meet the same cautious estimate as steady ones.
The four steady cases are beside a dead host. Only a trial of the lit circuit can tell the harmless ones apart.
In the case that still drops, seed 344, the drain waits and removes nothing. The policy moves the other spine's links in each pause, and about 7 Gb/s drop for one 20 ms sample of each burst.

That search had only drains of demand-aware spines. It had no cablings, no matchings of the operator's own and no cut links.

Retarget time, by `bench/measure.py --runs 1 --seconds 1 --seed 9301` in rehearsal, is the same to the last digit:

| Trace | p50 ms, both | p99 ms, both |
|---|---|---|
| `drift` | 11.01 | 11.38 |
| `squeeze` | 11.19 | 13.66 |
| `shift` | 12.45 | 13.77 |

That shows that no decision changed. It does not show that peaks are free, since a rehearsal charges nothing for noting them. In `planner_bench`, a step of `moving_demand` went from 27 to 29 ms on skewed demand, and from 70 to 96 ms on flat demand.
Those are medians of three on an overloaded machine, where runs of one program differed by up to 40%.

Live retarget time at 4,096 ToRs, in three runs of each program in turn on 32 cores. This is for all the fixes of `e1c9f3bd` together, so the share of peaks is not known. No need went unmet.
The host withheld cores during the third run of 0.7.0.

| Trace | p99 ms, 0.7.0 | p99 ms, with the fixes |
|---|---|---|
| `drift` | 12.35, 12.11, 14.63 | 12.54, 12.22, 12.67 |
| `squeeze` | 16.61, 17.34, 21.63 | 19.77, 19.79, 21.47 |
| `shift` | 16.95, 17.29, 20.19 | 20.70, 20.50, 19.40 |
| `squeeze` beside six busy programs | 18.80, 18.41, 30.69 | 24.95, 20.53, 40.45 |

`tests/e2e/test_planner_cost.py` counts instructions, and failed in seven of its ten cases after this and the view of what works. Its limits stand a tenth above the counts, and were raised to do so again.
[Part of it was won back later](peaks-off-the-hot-path.md).

| Shape | Instructions a need: old limit, new count | Millions in a burst: old limit, new count |
|---|---|---|
| `drift` | 6,400, 6,794 | |
| `squeeze` | 11,300, 10,845 | 7.3, 7.95 |
| `shift` | 2,250, 2,487 | 4.7, 5.89 |
| `cabled` | 2,600, 2,855 | |
| `duplex` | 14,400, 14,402 | 9.6, 10.18 |
| `fillers` | 30,000, 28,725 | |
| `foreseen` | 22,500, 22,026 | |

# What 0.9.0 misses, and why

This lists each aim of the release that was missed, with the measurement of what stands in the way. Where nobody found the cause, it says so. Times are p99 in ms, for `drift`, `squeeze` and `shift`.

## The cause is measured

| Aim | Reached | What stands in the way |
|---|---|---|
| Added delay within 1.1 times the bare loop's | 1.4 to 1.5, as medians | [One planning thread](where-the-time-goes.md#at-b18b2bb6-the-last) takes 4.3 ms for 90% of a `shift`. Hosts and switches also wait for a core for a fifth of a burst |
| 15 cores on `squeeze` | 21 | Hosts take ten, and [their profile is flat](large-fabrics.md#the-hosts-at-4096-tors) |
| 13, 17 and 19, rehearsed at 16,384 ToRs | 17, 49 and 29 | Steady `squeeze` [nearly fills the planner](large-fabrics.md#what-stands-in-the-way-at-16384-tors), so a burst drains slowly |
| 90% of the peak under overload | 93% at 256 ToRs, and 75 to 79% at 1,024 | A pair's end [takes a row of its own](large-fabrics.md#overload-at-1024-tors) once its successor is held back |
| One fit and one swap | Two of each | [They choose differently on purpose](placer.md#why-fit-and-swap-cannot-share-a-home), and dropping either costs 8 to 10 ms |
| 32, 40 and 40 between calm hosts on many machines | 39 to 44, 58 to 63 and 55 to 66, on 500 | [Each of five hops takes 2.2 ms](500-machines.md#what-stands-in-the-way), and an eviction adds two round trips. The bare loop was slower on bursts |
| As good with a host for each ToR | 186, and never | Twelve hosts to a core [left it 1 to 2% idle](500-machines.md#what-stands-in-the-way). No more machines were to be had |
| At most 1.25 times as slow there at 16,384 ToRs | 1.5, and once 4.8 | The planner's queue |
| The layout for 1,000 machines is ready on one | Never | At rest it [wants 30 to 38 cores](a-thousand-processes.md#the-cost-at-rest) |
| A sixth of the messages at rest | A fifth | [Renewals and reports](heartbeats.md#what-was-measured) are three quarters of the rest |
| Over gNMI, 20 on `drift`; 15, 33 and 33 with control alone | 35 to 42; 26 to 30, 48 to 56 and 62 to 71 | [The dark step alone](last-timings.md#a-busy-agent-is-not-a-stalled-one) misses each, behind an agent's one thread on a full machine |
| 98% of a fixed wiring on slow optics | 96 and 97% in two cases | [The fixed wiring has as little room](slow-optics.md#the-floor-has-no-room-in-two-places), and the planner is not told how long announced traffic lasts |
| The code for requests is 1,500 lines smaller | 2,200 larger | [A second reader found nothing dead](table-of-claims.md#a-second-reading) |

## The cause is not known

| What | The best guess |
|---|---|
| After 25 of 500 machines froze, p99 [stayed 10 to 13 ms higher](500-machines.md#faults) | Hosts keep trying their gateways for the switch that none of them hears |
| Live bursts at 16,384 ToRs [gained nothing](last-timings.md#16384-tors) from the fixes that rehearsal rewards, and `drift` has 16 against 14 | Storing rows costs the planner more than reviewing them, and rehearsal does not charge for it |
| Rehearsal is up to 21% below live runs, where 15% was the aim | The same |
| Beside pairs of 8 to 14 ms, lasting pairs had 13, 21 and 24, against 20 | A ration that lapses |
| One run of three with stalling replicas dropped 1 MB | None |
| `adaptive` is behind `greedy` on 4 of 60 fresh seeds, against 2 for 0.8.0 | [Collectives of flows, and heavy pairs that pause](slow-optics.md#overload), on slow optics |
| Rehearsed `collective` at 4,096 ToRs takes 15% longer | The honest charge for planning |
| The search of changes leaves 10 cases dropping, against 9, and ends 283 against 289 | [Bug 3116](table-of-claims.md#a-second-reading), and more careful trials |

`status` among 4,096 boxes was timed only with 92 of them on.

## Seen, and not mended

- With a revoked token, `status` calls every controller missing. Only its last line gives the true cause.
- A need that must evict in the first flight time of the ledger's round waits 14 ms, and [no test bounds that](review-of-the-last-fixes.md#are-the-tests-as-strict).
- [Two live tests](repeating-live-tests.md#two-tests-that-fill-their-cores) can fail on two slow cores.
- Bug 4302, what is left of 4922, and the other [suspected bugs](../docs/internals/architecture.md#suspected-bugs) have no test.
- [The last checks](last-checks.md) found one seed that settles late, and two wrong reads. None is traced.

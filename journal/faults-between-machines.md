# 0.7.0 on real machines

**The questions for real machines.** Is 0.7.0 quicker than 0.6.0 where packets cross a network? Do the promises hold under peak load when a machine is cut off, loses its power or is destroyed, and does
the stall of [bug 75](bugs/075-faults-seen-once.md) come back? Does the layout for 1,000 machines survive those faults, and do 16,384 ToRs keep up?
One machine of 32 cores has no network to cut, and too few cores for the last two. Sixteen of 8 cores are the fewest that keep replicas apart from hosts.

**Sixteen were too few for the layout for 1,000.** Its 865 hosts and 45 gateways filled the 88 cores left to them with no traffic at all, and the cluster was not ready after 70 s. 0.5.0 had taken 135 cores in that layout, so that one run needs 32 machines.

## Against 0.6.0

The aim was half of 0.6.0's added delay at p99, and less than a bare loop's. **Both were missed.** Each cell has the medians of p50 / p99 in ms, and then each run's p99, in turn on the same traces. The code is that of `2ca73c36`.

| | 0.6.0 | 0.7.0 | Bare loop |
|---|---|---|---|
| `drift` | 21.4 / 48: 34, 94, 46, 72, 48, 48 | 20.1 / 57: 27, 85, 58, 56, 106, 37 | 16.4 / 34: 29, 49, 29, 43, 36, 31 |
| `squeeze` | 29.6 / 90: 51, 123, 82, 52, 216, 97 | 26.5 / 120: 65, never, never, 46, 154, 85 | 19.1 / 52: 42, 60, 44, 43, 83, 101 |
| `shift` | 24.9 / 54: 50, 71, 37, 57, 63, 50 | 24.0 / 63: 40, 145, 47, 62, 70, 64 | 19.1 / 42: 36, 34, 41, 57, 50, 44 |

The report's hop fell from about 4.6 ms to 2.3 at p50. At p99 all three medians are worse, and 0.7.0 won 8 pairs of 18, so no gain is shown and a loss is not ruled out.
The tail follows the worst machine's stolen time. In the two runs marked never, one machine lost 74% and 58% of its time, and the leader went around its two switches, which leaves `squeeze` too few ports. In the first, that machine's host also did not take in all its traffic.
I replaced it after three rounds, and its successor lost up to 58%.

If 0.7.0 does lose, I would look first at the leader. It now runs at 22,000 packets a second, where its own restraint begins, against 15,000. On `squeeze` it also made 4,100 to 7,900 stages in the first three runs, against 2,700 to 3,400.

## Faults

The faults were scheduled beforehand, and eleven machines also sent each other a datagram every 10 ms, apart from Heliostat, to show stalls that are not ours.
On 16 machines the lost hosts were cut off and their programs killed. On 32 they were cut off, and destroyed 4 s later, as in bug 75.

- **Bug 75 did not come back.** With 86 of 865 hosts lost, the survivors' p50 stayed at 94 to 107 ms, through the timeouts and the destruction, with no election.
- On the default fabric, 4,300 needs went unmet in the two seconds around the loss. That began before it: the datagrams of one machine were up to 130 ms apart, and the leader found that machine's switch stalled 26 times.
- My first run was wasted. The faults came 5 s later than I had allowed for, and one feeder started too late.

## The layout for 1,000, crowded

With default periods it did not become ready on 32 machines either. On the machine that I looked at, the tunnel's thread was 86% busy with no traffic played, and the log grew to 83,000 lines in 80 s, the last of them all moves between gateways.
Each move costs a handshake and new sessions, so I suspect that the moves keep the overload going. [crowded-start.md](crowded-start.md) has what came of that.

With periods five times as long and a budget of 6,000, it was ready in 2.9 s. That run found [bug 700](bugs/700-lead-passes-round-under-a-low-budget.md).

## The last run

**The questions for it.** Do these results hold for the final code? Does the layout for 1,000 become ready each time, and survive the faults with default settings? What does a real cut between the leader and the fabric cost,
and do reports by both routes keep the leader within its budget? It takes the same 16 machines.

The code was `302ae4f7`, and [docs/scale.md](../docs/scale.md) has its figures. Cells are as above.

| | 0.6.0 | 0.7.0 | Bare loop |
|---|---|---|---|
| `drift` | 24.8 / 63: 65, 79, 36, 63, 50 | 22.2 / 55: 55, 45, 85, 60, 54 | 16.7 / 41: 49, 41, 38 |
| `squeeze` | 34.6 / 99: 129, 111, 99, 61, 74 | 25.8 / 64: 79, 64, 64, 87, 53 | 19.1 / 48: 53, 48, 45 |
| `shift` | 21.2 / 38: 33, 56, 55, 38, 37 | 20.1 / 39: 36, 58, 41, 39, 33 | 17.2 / 36: 36, 32, 44 |

So the suspected loss did not show again, and both aims are still missed.

- On the default fabric there was one more election, 0.3 s after the replica that had lost power came back. I did not trace it.
- 16,384 ToRs did much worse than in the earlier run, which left 3.5% of `drift` unmet and gave `shift` 46 / 92. Traffic reached the hosts over a second late. I did not run the older code on these machines, so a loss is not ruled out.
  Its logs show that the leader's machine lost 40% of its time to the hypervisor, and that the two hosts' machines that I looked at were only 42% busy.
- The first two runs of that size, and the layout for 1,000 under all of `drift`, were stopped before their recorder had written anything. In that last one, hosts were still changing gateways 20 s after the trace had ended.

## After the gateways' patience was removed

**The questions.** Does the layout for 1,000 become ready on 16 machines, and keep promises 3 and 5 under the same faults, on the default fabric and the duplex one?
Was the 28% of `drift` that went unmet at 16,384 ToRs a regression, or the machines? One machine has too few cores for either.

The code was `96fdf7f6`, on 16 machines of 8 cores, for 12 core-hours.

### The layout for 1,000

A quarter of one-way `drift`, for 8 s. The faults were signals, so no power or cable was cut: the leader was isolated for 2 s, a replica and a switch were killed, and one machine's 90 processes were frozen and then killed.

| | Ready after | Bytes dropped | Needs never met | Moves between gateways on one machine, in 68 s |
|---|---|---|---|---|
| Default | 7.8 s | 85% | All but 37 | 50,000 to 60,000 |
| Duplex | 7.5 s | 73% | 97% | 28,000 to 56,000 |

That is worse than the 57% of the run before. Neither cluster was still ready when its trace began. On the machine that I looked at, moves rose from tens a second to hundreds once the cluster was ready, and to 1,000 while the recorder, the feeders and five `status` commands connected.
Both runs reported promise 3 broken, and not 5. But I stopped each cluster 30 s after its trace, while the recorder still waited. That alone may explain the count of pairs, which was all of them, and it leaves promise 5 little to check.
Over a fifth of the drops were `no_route`, so paths were missing anyway.

`bench/crowded-faults` ran the same kind of faults as processes on one machine of 32 cores, with 4,096 ToRs. Every run filled the machine, and none reported a broken promise, though every record was incomplete.

| Hosts | Share of `drift` | Ready after, s: default, duplex | Bytes dropped |
|---|---|---|---|
| 100 | All | 1.3, 2.1 | 43%, 40% |
| 260 | A quarter | 4.9, 3.7 | 71%, 71% |
| 865, with periods five times as long | A quarter | 8.4, 7.4 | 23%, 17% |

Nearly all needs went unmet even before the faults, so these runs could not have shown the stall of bug 75.

### 16,384 ToRs

3 s of `drift`, with both versions in turn. Cells give the needs never met in each run.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| 16 machines | 32%, 26% | 40%, 36% |
| One machine of 32 cores | 97%, 79%, no result in 70 s | 64%, 69%, 57% |

So 0.6.0 is no nearer the 3.5% of the first run, and most of the rise is the machines'. But 0.7.0 lost both pairs there, and a smaller loss is not ruled out. In all four runs traffic reached the hosts 1.6 to 2.7 s late, and three ended before all of it was accepted.
The clocks were not set, and their error was 15 to 18 ms. I gave `score` a skew of 9, so it complained of ports reused too soon in both versions. The recorder found none.

### 4,096 ToRs on one machine

Live runs now always tally `pairs.csv`, which had not been timed at this size. Cells give each run's p99 in ms, in turn on the same traces.

| | 0.6.0 | 0.7.0 | Its median before the tally, on another machine |
|---|---|---|---|
| `drift` | 12.8, 12.5, 12.6 | 12.2, 13.1, 12.3 | 12.0 |
| `squeeze` | 24.1, 24.4, 25.4 | 16.6, 19.7, 17.7 | 16.6 |
| `shift` | 19.1, 21.1, 19.1 | 17.3, 18.0, 18.0 | 18.0 |
| `squeeze` beside six busy programs | 41.5, 27.4, 42.4 | 18.1, 19.2, 18.4 | 22.4 |

The three rounds of 0.7.0 waited 1.5, 10 and 3 s for the hypervisor, and `squeeze` follows that order. No cost of the tally shows at p99. The processes took up to two cores more than before.

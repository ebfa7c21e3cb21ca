# Taking the collector's hop off a new need

[One route](one-route.md) has replaced the shards and the rationed copies.

## The problem

With prepares, a need for free ports still made four hops: host, collector, leader, switch, host. It also waited for a batch at each of the first three.
On the network fitted to 128 machines, report and plan was 4.7 ms of a p50 of 17.4, and 11.5 at p99.
[Copies straight to the leader](report-routing.md) existed, but were off, since 13 busy hosts could fill the leader's packet budget.

## Options

| Design | Outcome |
|---|---|
| Threads in the leader | Built, and independent of the rest. It shortens a burst's planning and removes no hop |
| Every urgent report straight to the leader | Best without a packet budget. On `drift` each of 53 hosts has about one new need a millisecond, twice the whole budget |
| **The same, rationed by tokens for each host** | Kept. A burst is one message a host, so it always fits |
| **Planner shards in the collectors** | Kept, for the reports that get no token |
| Shards that own groups of spines | Not built. The scarce thing is a spine that is free at both ends, and an owner of a sixth of them would seldom have one |
| Shards that propose their own stages | Not built. The log would have to judge conflicts, and chains and prices need one view of demand. A hint gets the same three hops, and cannot break a promise |

Rehearsed at 4,096 ToRs, 1 s of each trace, one seed, as p50 / p99 in ms. `far` has no budget, so there "both" is "straight".

| Network | Route | `drift` | `squeeze` | `shift` |
|---|---|---|---|---|
| `far` | Neither | 15.8 / 19.1 | 16.2 / 22.3 | 20.2 / 21.4 |
| | Shards | 14.3 / 19.3 | 15.3 / 23.3 | 21.2 / 22.4 |
| | **Straight** | 14.7 / 18.1 | 15.2 / 20.8 | 18.6 / 19.7 |
| `128-machines`, as fitted to 0.3.0 | Neither | 16.7 / 23.5 | 18.3 / 27.6 | 21.5 / 27.4 |
| | Shards | 14.1 / 21.4 | 15.6 / 27.7 | 22.1 / 28.6 |
| | Straight, by tokens | 16.7 / 24.3 | 18.0 / 26.6 | 19.3 / 30.0 |
| | **Both** | 14.1 / 21.9 | 16.1 / 26.2 | 19.4 / 24.9 |

The p99 of `shift` with jitter rests on three bursts and the slowest of 53 hosts in each, and moves by 5 ms between runs that differ in nothing that matters.

The two suit different traffic. Shards lose in a burst: every collector works from the same old view, and the ports that the burst is about to free look taken.
Straight copies lose in steady traffic, which has no tokens. So a report that was copied is not placed by a shard.

## Why p99 gains less than p50

Without jitter, 92% of the needs of `drift` are met within 15 ms, and 4% take over 17. Those found no spine free at both ends, or lost theirs. They need the leader, and if a
committed circuit must go dark, the commit too. p99 lies among them.

| Tried on that tail | `drift` p99 | `squeeze` p99 |
|---|---|---|
| As kept | 21.9 | 26.2 |
| A collector sends its update at once when its shard has left a need | 22.8 | 27.4 |
| Stages every 640 µs, at the same budget | 22.7 | 27.7 |
| The same, with a budget of 60,000 | 22.1 | 26.1 |
| 32 hosts for 53 | 22.7 | 26.3 |

I expected the batches to matter most. They are worth 0.2 ms at p99 without jitter, and nothing with it.

## How far shards spread

A shard takes the lowest common spine, after passing over some that depend on its number. Low spines keep the high ones free at both ends; spreading avoids collisions at a receiver.

| Different preferences | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| `drift` p99 | 22.2 | 22.0 | 21.9 | **21.7** | 21.9 |
| `squeeze` p50 / p99 | 15.9 / 26.5 | 16.0 / 26.4 | 16.4 / 26.5 | **16.2 / 26.4** | 16.3 / 27.0 |

The differences are slight. On a fabric with only two demand-aware spines, on which every ToR moves at once, spreading cost 0.5 ms: it scattered circuits that one spine could have held.

## What a row costs

I took the leader's cost for a row to be the 300 ns that rehearsal charged, and meant to send only changed pairs, and to stop the collector's second copy. That figure was
a collector's, which compares each row and writes it out for five replicas. Measured, the leader takes 71 ns for a new row at 4,096 ToRs and 77 at 16,384, and 45 to 51 for a repeat.
Rehearsal now charges a replica 150 ns, which allows as much again for the socket and TLS. Neither change was built: the second copy arrives a hop after the first, and mends its loss for nothing.

## Replaying a schedule

A shard starts a mirror before the stage exists, so a schedule's times alone no longer give its circuits. Recording each head start would have changed the log's entries. Instead the replay runs
the same shards on the same reports, and the header says whether to. The first attempt failed because a replay pauses planning, which closed the shards.

## A host that the leader hears, and takes for stale

With copies on by default, the example of lost reports got worse than with no staleness at all: a direct share of 65% against 72%. Only collectors vouched for rows, so the leader ignored
urgent reports that it was still getting. A host whose collector is silent now copies its periodic reports too, and those count.

## On real machines

The design was chosen in rehearsal, and met real machines only once, at the end: [102 of them](scale.md#shortly-before-040-on-102-machines). Each cell is one run, as p50 / p99 in ms.
The leader differs between runs, and runs of one setting differ by up to 5 ms at p99.

| First seed | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| 0.3.0 | 18.9 / 27.7 | 20.3 / 34.3 | 25.8 / 34.8 |
| Neither route | 17.0 / 24.3 | 20.1 / 41.4 | 24.1 / 35.3 |
| Straight, by tokens | 17.6 / 24.6 | 20.5 / 41.9 | 26.7 / 35.6 |
| Shards | 14.7 / 25.0 | 20.8 / 47.4 | 27.7 / 36.5 |
| Both | 14.2 / 23.3 | 18.7 / 40.9 | 29.2 / 40.6 |

| Second seed | `squeeze` | `shift` | Commit in `shift`, p50 |
|---|---|---|---|
| 0.3.0 | 20.9 / 35.3 | 24.3 / 32.0 | 3.1 |
| Both routes | 18.8 / 37.9 | 27.7 / 39.4 | 6.7 |
| Both, and a burst's wiring news held for 20 ms in place of 5 | 18.8 / 37.3 | 28.2 / 36.4 | 6.7 |
| Both, with one planner thread | 19.8 / 39.3 | 28.1 / 38.1 | 7.0 |
| That, without learning | 19.5 / 46.7 | 26.6 / 36.1 | 6.0 |
| That, and the news held for 20 ms | 18.8 / 40.4 | 24.3 / 32.3 | 5.0 |
| The same, with shards only | 17.9 / 39.0 | 26.6 / 35.5 | 3.9 |
| Neither route, one thread, no learning | 19.0 / 36.9 | 23.7 / 30.2 | 3.9 |
| That, without prepares | 21.2 / 41.0 | 26.0 / 34.6 | 3.7 |

Shards gave what rehearsal said on `drift`: about 2.8 ms at p50, and little at p99. Rehearsal was wrong about bursts. It had straight copies gain 2 ms on `shift`, and live they
gained nothing. The commit slows as more passes through the leader's machine. My reading is that the bytes are the cause: each row now comes twice, and each change goes out
to six collectors as well as twice to its switch, through a tunnel on the same four cores. Rehearsal charges nothing for bytes, and my measurement of a row left the socket out.
The next things to try are holding back the collector's second copy of a burst, and the longer hold of the news.

`squeeze` is slower at p99 than in 0.3.0 with neither route too, so that has another cause, which I did not find. Its tail is in report and plan.

## Needs never met

In two of three rehearsals of `squeeze`, one need was never met. The one that I traced waited 68 ms, and was lit too near the trace's end to count. With both
shortcuts off, the same traces had waits of 67 and 73 ms, so that tail does not come from them.

# Hosts: control that never waits for emulation

## The problem

In 0.4.0 a host's agent, its meter and its emulated queues shared one thread, and were fed just in time. On `squeeze` the feeder
made 28 million counts a second, of which 0.9 million were news. It took 2.6 cores, the meter 2.1 more, and when the feeder lost its
core every need waited for it, by up to 50 ms. In a `shift` the hosts needed 2.4 to 3.2 ms to send their reports.

The cause was the unit of work. One pair's change ended a sample for its whole ToR, three times over, and each sample walked all
18 pairs of that ToR in the feeder, the codec, the change finder and the meter.

## What a host is told

| Option | Verdict |
|---|---|
| Keep whole samples, send them ahead, and compare each with the last in the host | On paper: no change to the protocol, but the feeder keeps its cost, and the rule for samples would run ahead of time, outside the agent |
| Send only rates, and let the host make the steps | On paper: the least on the wire, but it only moves the player into the host, and bytes could no longer be acknowledged as counted |
| **Steps for the queues, and beside them the edges at which rates change** | Chosen. The emulated counters turn edges into reads, and the steps no longer have to follow the meter's rule |

Edges are state, so a lost batch would leave a rate wrong for good. The host sees the gap in the numbers and the feeder restates all
rates. A restatement every 200 ms was the alternative: half as many edges again, all the time, for something that is rare.

A batch is held until its read, and only then accepted and acknowledged. Accepting it on arrival was simpler, but a killed host would
have "lost" 100 ms of traffic that had yet to exist.

Holding the future inside the host's process invites a leak, so three tests guard it. The changes equal those of counters worked out
from the rows alone. A trace cut at a time T gives the same reports until T, and different ones 2 ms later. And a change inside a read
shows only in part.

## The meter

Each pair now makes its own samples, by the old rule, and a pair that has settled is not touched. Rows come from 16 bytes a pair;
the estimator's 150 lie elsewhere. The change finder, the counter watch and the feeder's copy of the rule are gone.

Rehearsed on the planner of 0.4.0, before and after; p50 / p99 in ms, and moves a need:

| | Before | After |
|---|---|---|
| `squeeze`, 4,096 ToRs | 11.30 / 14.76; 1.187 | 11.19 / 14.63; 1.187 |
| `shift`, 4,096 | 12.55 / 13.63; 1.199 | 12.36 / 13.53; 1.199 |
| `noisy`, 512 | 11.05 / 12.20; 0.993 | 10.94 / 12.09; 0.989 |
| `ramps`, 512 | 14.03 / 19.41; 1.068 | 14.22 / 19.39; 1.067 |
| `bursts`, 512 | 12.04 / 14.24; 1.135 | 11.95 / 14.49; 1.135 |

Feeder and meter together took rehearsing `squeeze` from 19.0 to 15.3 s of processor time. `shift` did not gain: 6.9 against 7.6, one run each on a busy machine. Live,
the feeding and recording process takes 0.7 to 1.2 cores, where the feeder alone took 2.6.

`meter_bench` gives one host of 512 ToRs a shift with cold caches: 4,096 changes in each of two reads. They take about 0.45 and 0.4 ms, or 100 ns a change, and the
512 rows 0.06 ms. The estimate beforehand was 30 ns. Counting in place of a binary search, and one search fewer for each change, made no
difference that the bench could show; the profile is flat. The first read overlaps the wait for the second.

In a burst all ToRs now wait for the second read. Before, the first sixteenth reported at once, which starts a small stage just ahead of the large one. This was not timed alone.

## Threads

| Option | Verdict |
|---|---|
| One thread, with emulation in short slices | What 0.4.0 did. A thread that is 60% busy gets no preference when it wakes beside other programs |
| An emulator thread with no sockets | On paper: the agent would make 20,000 system calls a second for the static and rotor spines |
| Two connections to each demand-aware switch | On paper: the cleanest, but connections, gateways and both ends' tables would need a second name for a host |
| **Two transports, divided by peer** | Chosen. The agent dials the demand-aware switches, collectors and replicas, and passes the circuits' frames on. The wire does not change |

The emulator may not send on a circuit past its release, though it runs on another clock. So the agent publishes a horizon after each tick,
and the emulator settles nothing beyond it. That also covers an agent that stalls past its lease. Neither thread wakes the other
for ordinary work: each looks every 2 ms, and under load far more often.

Hosts of under 16 ToRs, and those behind gateways, keep one thread with the same two state machines, as rehearsal does.

The threads alone did not show a gain. Unpinned, the emulators land on the cores of the leader and the agents: with the front planner in, one run gave
`squeeze` a p99 of 23 ms and `shift` 21.7. roofline.md has the figures with the core plan.

## What broke

Steps that began at a row's exact start, and were told only at the ToR's turn, put one random fabric 4.4% off the packet engine. The link model waits for
ToRs that are sending, and could not know of one that had been idle. Such a ToR's first step now ends with its first read.

A flood of 200,000 flows lost a third of their finishing times, as the emulator's own event log forgot them within one tick.

Solving every link of a small fabric cost each of four hosts 0.85 of a core at 256 ToRs. On a loaded machine they fell 6 to 24 s behind, and 97 of 222 pings were lost. Solving longer stretches when behind was the first cure, and
was not enough: 51 of 143 were still lost. So a live cluster solves links only up to 64 ToRs. At 128 ToRs those solves had also held up confirmations on a host's one thread, by 7 ms at p99; with an agent thread that hop was 0.3 ms, in one run each.

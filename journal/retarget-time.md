# Getting the live loop near the floor

## The problem, and how it showed

Rehearsal gave a p99 of 12.3 ms on full-size `drift` the first time it ran. The same code live left 99% of needs unmet.
Nothing in the protocol was slow; a hundred processes did not fit in 32 cores, and the leader did not fit in one.

All live figures are at 4,096 ToRs on a 32-core virtual machine, with traces of 2 to 5 s. A short trace has a worse p99,
because the needs that start behind the first 24,000 circuits are a larger share of it.

## The baseline

Commit `4ec1dc6`, tagged `first-end-to-end`, is the first to hold `drift` in real time. Three runs of 5 s: p50 15.2 to
15.8 ms, p99 20.9 to 22.9 ms, 563,000 reports a second, no need unmet, nothing dropped or dark; the first run's missed
share was 5.5%. With the leader killed, the needs of the next 300 ms were met within 33 to 50 ms.

## What was tried, in order

| Change | Result on `drift` unless stated | Kept |
|---|---|---|
| All on TCP and TLS; batches of 200 µs | p50 37 to 56 ms, p99 117 ms or never; 27 cores | |
| Unix sockets on one machine, with TLS only for the handshake | p50 21 to 29 ms, against 64 on TCP | Yes |
| Batches of 500 µs, for arrivals, reports and stages | p50 15.2, p99 23 | Yes |
| Hosts each on their own core | p50 15.2, p99 20.5; hosts fell from 9.8 cores to 8.7 | Yes |
| Every role kept to its cores | p50 13.5, p99 16.1 | Yes |
| Feeders on their hosts' cores | `squeeze` collapsed, on a contended machine | No |
| Static and rotor spines at nice 19 | p99 55, one run | No |
| Huge pages | Within the noise, for a third more memory | No |
| Releasing idle circuits after 2 ms | The release step went from 0.2 ms to 0; p50 and p99 within the noise | No |
| Polling for 300 µs before sleeping | p50 12.6 to 12.9 against 13.1 to 13.3; p99 15.5 to 19.7 against 16.2 to 16.5; keeps the cores full | No |
| Rows in batches, with prefetching (`planner-cpu.md`) | `shift` p99 from about 60 to about 50 | Yes |
| Holding back news of lit circuits while the planner is behind | `shift` p99 46 to 53, against 47 to 55 | No |
| The leader's turns on a thread apart from its sockets, while they are long | `shift` p99 43 to 45 against 52 to 55; `squeeze` 41 against 46 | Yes |
| Stages a third the size | `shift`: commit 2.7 ms against 3.9, but p99 41 to 46 against 37 to 41 | No |
| Commands leave before the next plan; collectors wait a quarter of a batch | p50 13.0 to 13.1 against 13.5 to 14.3; p99 15.6 to 15.9 against 16.2 to 21 | Yes |
| Chains of one circuit; no wait for evidence | `squeeze` p99 37 to 40 either way, against 39 to 40 | No |
| Flat rows, and [a third of the planner's work](planner-cpu.md) | `shift` p99 27 to 28 against 40 to 46; `squeeze` 27 to 28 against 33 to 36 | Yes |
| [A thread for the planner alone](planner-thread.md), which keeps its core | `shift` 24 to 25; `squeeze` 21 to 23 | Yes |
| [Fewer and coarser frames](grain.md) | The data plane takes 59 to 65% of its former time | Yes |
| [Sweeping idle circuits](idle-circuits.md) | p99 14.5 to 15.0 against 14.9 to 15.7; 1.4 cores fewer | Yes |
| Every ready stage in one turn; a core for each replica's loop, and one for the planner | `shift` 21 to 22 against 26 to 30; `squeeze` 21 against 21 to 24 | Yes |
| [Staging a burst before entering it](bursts.md) | `shift` 18.9 to 24.6 against 20.7 to 28.2 | Yes |

Full-size runs of two alternatives from `report-routing.md` and `election-timeout.md`, three each: datagrams gave a p99
of 19.1 to 22.7 ms against 18.5 to 23.4 on TCP. Urgent reports sent straight to the leader gave 16.2, 36.2 and 43.4 ms against 17.3, 36.7 and 33.1 through collectors,
on a contended machine that could not tell them apart. With the leader paused, the longest retarget was 50 to 58 ms at a 10 ms
election timeout, with one needless election each time; 49 to 55 ms at 20 ms; and 95 ms or never at 60 ms.

## Wrong guesses

- **That a host which falls behind is only slow.** Its meter took late arrivals for silence, so every need flapped and
  none was ever proven: stages stopped after 300 ms. Time now comes from the arrivals while they keep coming.
- **That encryption was a fifth of all time.** The profile said so, and said the same after Unix sockets had removed
  it. It was the handshakes at start-up, in a profile of a 2 s run.
- **That a message costs 10 µs.** With cold caches and a wake-up in a virtual machine it is 20 to 55. Shorter batches
  therefore made the loop slower, and keeping processes on their cores gained more than any change to the code.
- **That rehearsal charged the planner fairly.** It charged about a sixth of the real time, and so hid the bottleneck
  on `shift` and `squeeze`.
- **That only sharding could make the planner fast enough.** Two thirds of its instructions were bookkeeping.

## What is left

No one step dominates. On `drift` the median need spends 1.15 ms in reports and planning, 0.8 in the commit and 0.25 in
the confirmation, and most of that is waiting for a batch or for a wake-up. On `squeeze` the tail is its bursts of 9,000
needs, where [each of five steps takes 1.4 to 2.8 ms](planner-thread.md#the-commit-in-a-burst).

The other limit is the machine. The loop used to collapse past about 85% busy: pairs without circuits spilled onto static
paths, whose frames cost the emulated ToRs more time, which delayed the circuits further. A host that falls behind now
[cuts traffic more coarsely](grain.md), and `squeeze` on 10 cores has a p99 of 65 ms. It still collapsed when the hypervisor
took over half of the machine's time.

`noisy` used to collapse too, but [that was its feeders](feeders.md#when-rates-keep-changing), and so did a run that
[shared its cores](crowded-cores.md) with another program.

These gained nothing when tried again, in six rounds on the Zen 3: urgent reports straight to the leader, `batch_us = 250`,
`arrival_notice_us = 300` and larger stages. Three replicas in place of five gained about 1 ms on `squeeze`. With planning
charged at nothing, its rehearsed p99 is 13.1 ms against 16.3, so the planner's time is still what is left to remove.

## A machine that changes speed

Version 0.2.0 had reached 14.0 to 14.2 ms on `drift`, 17.5 to 18.9 on `squeeze` and 19.4 to 20.8 on `shift` on the Zen 5. Version 0.3.0 then
did worse there on all three, with no time taken, which looked like a regression. Run in turn on the same traces, both were slow, and their hosts
needed 6.4 cores where they had needed 3.9. The cause was not found; other tenants on the same physical cores would explain it.

| p99 ms, three pairs | 0.2.0 | 0.3.0 |
|---|---|---|
| `drift` | 16.4, 14.9, 16.2 | 16.3, 15.4, 15.7 |
| `squeeze` | 22.9, 22.7, 21.4 | 21.3, 20.6, 22.3 |
| `shift` | 24.2, 25.7, 25.2 | 22.8, 23.2, 23.1 |

# Checking the promises from outside

## The problem

The fault simulation runs the product's own state machines, so it cannot see sockets, signals, disks, the recording of
results, or a page of the manual that says something else. The [history harness](../docs/history.md) was written from the
promises, the manual and `--help`, without reading the product's source.

## Choices

**Registers, not a search for a linear order.** Each schedule rewires one block of eight ToRs to a ring that the block has
never had. A read then names the write that it saw, and the writes that it may see are a range found by bisection. No general
linearizability search was tried.

**The planner runs in one round of three.** While it runs, any circuit may move and a lost schedule looks like a planned
move. It is modelled as a write of an unknown value that lasts until the next acknowledged pause. Pins are checked throughout.

**Conditions come from the faults, not from the episodes.** The checker works out for itself when the majority was lost and
which probes were owed. So it judged a run on nine machines, with faults injected by other means, unchanged.

**Episodes wait for clients, not for the clock.** A fault is held until each relevant client has finished a call under it. The
first version killed the leader during ordinary 400 ms schedules, and the check of inherited rollouts had no case at all.
Printing the number of cases showed that, and the short test now fails on a count of zero.

## Runs

All local runs shared a 32-core machine with builds, at load averages of 50 to 240. In the run that measured it, the worst-off
host or switch spent 76% to 100% of some 2 s interval of every replay waiting for a processor.

| | All episodes | Pauses and isolation only | Nine virtual machines |
|---|---|---|---|
| Length | 1,829 s | 1,812 s | 315 s |
| Nodes killed, paused, cut off | 250, 136, 175 | 0, 276, 167 | 24, 4, 20 |
| Old or empty disks; changes of membership | 134; 108 | 0; 0 | 2; 0 |
| Stretches without a majority | 47 | 42 | 6 |
| Requests | 4,585 | 4,174 | 1,525 |
| Schedules or pins lost, or applied though refused | 0 | 0 | 0 |
| Dark-link packets | 0 | 0 | 0 |
| Probes owed; lost | 5,459; 0 | 5,629; 0 | 1,640; 0 |
| Slowest probe | 4.35 s | 2.46 s | 0.16 s |
| Slowest refusal without a majority | 1.13 s | 1.00 s | 0.76 s |
| Slowest return of service | 4.6 s | 4.3 s | 0.71 s |
| Peak memory of a host, first and last third | 26.2, 28.6 MiB | 24.5, 27.0 MiB | |
| The same for a replica | 23.0, 22.2 MiB | 27.8, 30.2 MiB | |
| Peak disk of a replica, first and last third | 0.06, 0.07 MiB | 0.06, 0.07 MiB | |

On the nine machines, kills were power cuts that dropped unsynced writes, three of them of all five replicas at once. The
partitions were real, and one was one-way.

## What it found

| Finding | How it showed |
|---|---|
| A deposed leader's metrics said for about 10 ms that it led its successor's term | `one_leader_a_term`, twice in some 1,200 terms. No client or switch saw anything wrong. Since fixed |
| A recorded replay went ahead without a host's starting counters if that host was late, and then reported broken promises that were not | `bytes_balance`, in 3 of about 135 starved replays. Pausing a host across the start reproduces it every time |
| Clocks that seemed 56 ms apart, on a 3 ms network, left the first six stages out of `schedule.jsonl` | `only_committed_circuits`, in one of six replays on nine machines. See below |
| Behind a cut-off leader, `status` gave a switch's epoch as that leader had last heard it, lower than the switch had just told a client | `switch_epochs_rise`, in 2 and 7 of some 56,000 cases in two later runs. Status now asks the switch |
| The repeat of a committed request was `refused` once the majority had gone, while the manual said that a refused request never takes effect | Reading the histories. The manual now says that a refusal speaks for its own attempt |

On the starved machine the timed checks failed as well: one refusal in 201 and 6 probes in 11,088 were late beyond the
recorder's own stalls, and 16 of 64 replays with no fault in the data plane dropped bytes as `tor_down`, `no_route` or
`lease_expired`. A starved process is a paused one, and those bytes were counted. None of this happened on the nine machines.

A further run of 18 minutes, on a later build and a still busier machine, lost one probe in 2,454: nothing arrived within its
5 s, while all four hosts waited for a processor more than 90% of the time. Service once took over 5 s to return in the same way.

The time to refuse is followed up in `refusal-time.md`, and the growth of memory and open files in `flat-resources.md`.

### The missing stages

The first fix made the poller's estimate of clock error sounder, and could not have helped: that estimate was only
reported. The recorder compared each stage's stamp, by the leader's clock, with the start by its own. In a test with the
leader 56 ms behind, the first stages were lost; 56 ms ahead, the last were lost and earlier ones let in. The recorder now
takes out the leader's offset, when its polls prove that there is one. The original history was not kept, so that this was
its cause is inferred from the symptom.

Reading the feeder showed a second error of the kind. Its first hello waits for the connection, so the round trip could be
long enough to hide the host's offset, and the host then timed everything from a wrong start. It now waits for a quick
welcome while there is time.

## Wrong guesses

- **A stalled recorder would stand for a stalled cluster.** A thread that mostly sleeps is scheduled promptly while busy
  processes starve. The history now also records each node's own wait for a processor.
- **`ping`'s count of attempts would show lost probes.** It tries again within a few tens of milliseconds, so on a busy machine
  most probes took several attempts. Only arrival is checked.
- **A pin in flight would show as a target.** It is listed as a pin before it is wired, so the wiring is required only once it is done.
- **Committed and lit circuits could be pooled** in the search for refused schedules. Two rings together once spelled a third,
  which was refused a quarter of an hour later.
- **Forging every `done` into `refused` would fail the register check.** With no acknowledged write, every block still counted
  as the planner's and nothing was judged. That forgery led to `refused_never_applied`.
- **1.5 s was enough for a replay to connect.** In the two long runs 14 replays said that it was not and never began; they are
  left out above. The recorder now tries again with a longer lead.

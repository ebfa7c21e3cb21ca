# Checking the promises from outside

## The problem

The fault simulation runs the product's own state machines, so it cannot see sockets, signals, disks, the recording of
results, or a page of the manual that says something else. The [history harness](../tests/history/README.md) was written from the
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

## The check of 0.2.0

Every run here is of `a751c3e`; 0.1.0 is `382af83`. The checker again read no product source. Local runs shared 12 cores.

### Histories

| Run | Length | Killed, paused, cut off | Old or empty disks | Changes of voters | Result |
|---|---|---|---|---|---|
| Seed 70501 | 159 s | 15, 7, 7 | 8 | 6 | `converges` failed, through no fault of the product's: see below |
| Seed 70502 | 319 s | 81, 43, 53 | 43 | 24 | Held |
| Seed 70503 | 318 s | 90, 42, 46 | 45 | 38 | **`only_committed_circuits` failed** in 1 of 16,063 cases |
| Harder changes of voters, seed 70511 | 107 s | | | | Stopped by a bug in its script, which started replicas from a thread that then ended and took them along |
| The same, with that mended | 255 s | 319, 8, 52 | 166 | 151 | Held, but see `learner_waits` below |
| Nine virtual machines, seed 70521 | 292 s | 32, 2, 22 | 6 | 4 | Held |

In seed 70501 a paused collector died of `SIGHUP` at the moment that the shell job which had started the recording ended. A
paused `sleep` died in the same way. Run a recording in the foreground, or under `setsid`.

The harness refreshes its copies of disks after each change of voters, so it never brings back an earlier membership. The harder
episodes did, from a script outside the tree:

| Episode | Times | Outcome |
|---|---|---|
| Grow from three to five with a voter out, or removed while down. Then two of the first three go back to their old disks, and the newcomers are cut off | 16 | The fifth was refused until that voter returned. The first three elected nobody |
| Add both newcomers before they run, with a voter down | 9 | One stayed a learner, `learner_waits` said why, and it was promoted when the voter returned |
| Replace a dead voter while the leader is hit. Then the removed one reboots, and two get disks of any age | 8 | Nothing lost |
| Kill every replica around an addition or a removal, and give one a disk of any age | 24 | Nothing lost |

On the nine machines, power was cut to all five replicas five times, twice with slow disks, and once each to three replicas, a
host and three spines. There were ten partitions, two of them one-way. The first episode above was played there too.

### Other runs

| Question | Runs | Result |
|---|---|---|
| Does 0.2.0 open folders that 0.1.0 wrote under load? | 6, with and without snapshots and a replaced replica | Wiring, pins, pause, voters and request ids were kept, also after two replicas went back to version 1 disks. 0.1.0 then refused the folder and left it unchanged |
| Is a stage proposed after a pause is `done`? | 184 pauses at 128 and 768 ToRs, one run with 41 faults on the leader | Never. Stages already committed still land: releases up to 1.0 ms after `done`, and circuits lit up to 12.6 ms after |
| Does a pinned circuit move? | 498 pins in the same runs | Never, though each moved within 200 ms of its unpin. 0.1.0 passes this and the last too, in 97 pauses and 251 pins, so they may be too coarse for the race that was mended |
| Are idle circuits swept on a quiet fabric? | 6, four with three failovers | Never. Those that fell idle in the quiet also stayed once others moved. Those that fell idle while others moved went in 21 ms in three runs of four, and stayed in one, after failovers |
| Are completion times right in later replays? | 8 replays of 32 flows, after clean, faulted and abandoned ones | 0.90 to 1.03 of a rehearsal's. 0.1.0 gives 0.59 once a fault has cost some flows their times |
| 4,096 ToRs, `shift`, the leader killed twice, paused and cut off, each 4 to 5 ms into a shift | 1 | 392,701 circuits. No dark-link packet, drop or unmet need; the longest retarget was 53 ms |
| 4,096 ToRs, `bursts`, three faults on the leader, and a switch, collector and host killed | 1 | 454,443 circuits. No dark-link packet, and the bytes balance, with 0.77% dropped |

### What it found

**A membership that 0.1.0 left behind can still come back, and lose a commit.** It did in both of two runs:

1. Under 0.1.0, with voters {0, 1, 2}, copy the disks of 1 and 2, and kill 0. Add 3, remove 0, and add 4 and 5.
2. Upgrade. Cut off 3, 4 and 5, restart 1 and 2 from the copies, and start 0 with its disk intact.
3. The three elect a leader, in a term that has had one. It halts on meeting a switch's epoch, yet answers a pin with `committed`.
4. Heal. The five resume, without that pin.

Two disks of five were lost, which promise 2 allows. A version 1 log does not name its unaware voters, and 0.2.0 would have
refused the last addition.

**`schedule.jsonl` lacked one committed stage** in seed 70503. All five replicas were killed 4 to 11 ms after epoch 3046 reached
its switch. The file has 3045 and 3047, and the summary warns of one missing epoch. The log kept it: later epochs count on from it,
and the controller did not halt. So the record is at fault, and not promise 1. The cause is not known. It did not recur in 47 live
kills of all five, nor in 84 rehearsals that killed all five or the leader. The check is unchanged.

**`status` does not always name the voter that growth waits for.** If that is known when `replica add` comes, the command is
refused with the name, no learner is added, and `learner_waits` stays empty. That was so in 16 of 16 cases.

### What was done about it

| Finding | Cause | Change |
|---|---|---|
| A halted leader committed a pin | Only schedules were refused, and only once the halt had committed | Pins, pauses and resumes are refused too. A new leader holds requests until the switches have answered, or 20 ms have passed |
| The membership of 0.1.0 comes back | Those three disks are exactly those of a cluster that is being upgraded after a power cut | None is possible. It now halts and commits nothing, if it can reach a switch; the changelog says not to restart such a replica |
| The missing stage | A stage was held back for a second from when it was *proposed*. After a longer outage, the first replica to answer had 3046 in its snapshot, and its 3047 was written at once. That is a reading of the record, which a unit test reproduces | Held back from when it is heard |
| Seen in the same record: the recorder asked a removed replica, and never an added one | It polled numbers 0 to 4 | It takes them from the cluster file |

My first guess for the missing stage was that every replica had it in a snapshot. That can happen too, and nothing can report such
a stage. Of 1,201 rehearsals that killed all five for 1.2 s, with a snapshot each 1 KiB, two lacked a stage before the change and
one after; at 4 KiB, one and none. The default is 4,096 KiB.

### Two changed tests, read again

| Commit | Was the test wrong? | Is it as strict? |
|---|---|---|
| `734accd` | Yes. On its parent, seed 908,161's last schedule takes both ports of a pin that had just committed, and is rightly invalid | Yes. It drops those 2 of 8 changes, and the rest must be done by the same deadline. With no committed pin in the way, nothing is sent again |
| `a4c54ef` | Yes. On its parent, the replica that seed 1,073,015 calls unaware of entry 45 has a snapshot at entry 50 on its disk | Yes. Of 3,000 seeds, the two planted bugs of membership fail the same 9 and 165 under either check |

All 28 planted bugs were caught.

## The check after those changes

Every run here is of `087991e`, by a checker that read no product source. Local runs shared 14 cores, at load averages up to 41.
No run was repeated to make it pass.

| Run | Length | Killed, paused, cut off | Old or empty disks | Changes of voters | Result |
|---|---|---|---|---|---|
| Seed 70503 | 319 s | 77, 35, 38 | 40 | 36 | Held |
| Seed 80611 | 319 s | 97, 26, 45 | 54 | 28 | Held |
| Seed 80612 | 319 s | 65, 41, 35 | 38 | 34 | Held |
| Harder changes of voters, seed 80621 | 256 s | 228, 6, 56 | 138 | 128 | Held. As before, `replica add` named the awaited voter and `status` did not, 19 times of 19 |
| Nine virtual machines, seed 80631 | 295 s | 37, 0, 20 | 4 | 4 | **`only_committed_circuits` failed** in 40 of 14,197 cases, and **`drops_have_cause`** in 1 of 6 |

On the nine machines, power was cut to all five replicas seven times, and once each to a host and three spines. There were ten
partitions, one of them one-way. A short local rehearsal of its scripts came first, and was not judged.

| Failure | What the record shows | Reading |
|---|---|---|
| 33 circuits up before their stage | Each has a stage of its epoch, stamped 26 ms late. They are the last 0.4 s of replica 1's term before a power cut. Replica 3 led next, and its clock was about 26 ms behind replica 1's | The recorder seems to take the next leader's offset out of stages that it still held from the last |
| 7 more | All are of the host that lost power, after it restarted in the same replay. Its times are 23 ms early, and were right before and in later replays | A host that joins in mid-replay seems to time from a wrong start |
| 51 GB `lease_expired` and 6 GB refused, of 17,979 GB | One host lost 13 circuits for 30 to 40 ms, 2.4 s after one partition of replicas and 2.6 s before the next | Not known. All were on the two spines of one other machine, and a `status` just before took 0.5 s. No node logged anything. The bytes balance |

The first two are wrong times in result files, with clocks further apart than the manual advises. No packet met a dark link.

### The membership of 0.1.0

| Switches | Runs | Pins sent to the first three | After healing |
|---|---|---|---|
| Reachable; the earlier script | 1 | The one was refused | Nothing lost |
| Reachable; pins race the election | 3 | All 580 attempts were refused | Nothing lost |
| The demand-aware ones cut off | 1 | Three were `committed` | **All three were lost** |

So promise 2 can still be broken by starting a replica that 0.1.0 removed while it was down, as the changelog warns.

### Forced resumes and halts

Each run replayed a trace, forced a resume while three clients sent pins, and later rebooted the replicas that were given up.
Where the controller halted, its leader was restarted three times before `clear-halt`.

| The survivors | Runs | Result |
|---|---|---|
| Have every commit | 1 | No halt, and nothing lost |
| Lack a pin | 3 | Halted. None of 509 racing attempts was acknowledged. Pin, unpin, pause, resume and apply were refused, and no circuit moved |
| Lack a pin, and the switches are paused for the first second | 3 | The racing pins committed, and were kept. **The script's check that no circuit moves failed in all three**: the pins were wired, on a spine that had lost nothing, by a stage proposed 1 to 3 ms before the halt was logged |

That check asks more than the manual, which freezes nothing before the halt. In all seven, the optics ended up as the log said,
epochs rose, the bytes balanced, and no packet met a dark link. In one of the last three, `schedule.jsonl` lacked the stage that the
resume gave up, with no warning, though its circuit had been lit.

## The check after the changes for clocks

`2f5de4f` made two changes for the wrong times of seed 80631:

- A stage that is reported again keeps its time. It used to take the offset of the next leader's clock.
- A feeder no longer learns a restarted host's clock from the first welcome alone, which waits for the connection and hid the offset.

Every run here is of that commit, by a checker that read no product source. No run was repeated.

| Run | Length | Killed, paused, cut off | Old or empty disks | Changes of voters | Result |
|---|---|---|---|---|---|
| Seed 82711 | 319 s | 93, 32, 36 | 49 | 30 | Held |
| Seed 82712 | 319 s | 63, 27, 34 | 28 | 12 | Held |
| Nine virtual machines, seed 80631 | 300 s | 37, 0, 20 | 4 | 4 | **`service_resumes` failed** in 1 of 18 cases, from how the faults were written down. The rest held |

The nine machines had 2 cores each. The faults and their times were rebuilt from the earlier run's record, which does not say
whether two of the lost disks were old or empty; here they were empty. The clocks were at most 13 ms apart, so they were set:
replica 1 was 26 ms ahead of replica 3, and the host that loses power 23 ms behind the client. By the end they had drifted to 16 and 21 ms.

**`service_resumes`.** Replicas 3 and 4 were restarted while cut off. The checker lets a `restart` end any outage, so it took the
cluster for whole 9 s before the partition healed. `status` rightly refused until then, and accepted within 0.1 s of the heal. The
earlier run's file of faults leaves out those two restarts. Written that way, the same history passes every check that it exercises.

**`only_committed_circuits` held in 14,290 cases, but that says little.** It allows `clock_error_us`, which was 27 to 33 ms here
and 2 to 5 ms before. So each circuit was also compared with the stage of its own epoch, with no allowance. It should follow by the
dark time, 10 ms, or more.

| | `087991e` | `2f5de4f` |
|---|---|---|
| Circuits compared | 13,927 | 14,011 |
| Less than 10 ms after their stage | 355 | 9 |
| Of those, before it | 96, by up to 14 ms | **5, by 4.3 ms** |
| The restarted host's, in that replay | 23 ms early | Right |

Both earlier patterns are gone, but **a stage's time can still be wrong at a change of leader**. Seven of the nine, with all five
early ones, belong to the two stages at replica 1's takeover from replica 3, which was cut off. Both stages have one time, about 10 and
18 ms late. That is within `clock_error_us`, and the cause is not known. The other two are single circuits of the host whose clock
was behind. No packet met a dark link.

**`drops_have_cause` held in 6 of 6 cases.** Neither change was aimed at the lost leases, so their cause is still not known.

## The check after the change to unanimous elections

In `5d8fa67` a candidate lets a better rival stand first. Both runs are of `1c34aa1`, by a checker that read no product source.
Neither was repeated.

| Run | Length | Killed, paused, cut off | Old or empty disks | Changes of voters | Result |
|---|---|---|---|---|---|
| Seed 83417, on a busy machine | 319 s | 81, 33, 35 | 47 | 38 | Held |
| Nine virtual machines, seed 83418 | 289 s | 40, 0, 23 | 4 | 4 | **`only_committed_circuits` failed** in 1 of 13,554 cases. The rest held |

The nine machines had 2 cores each, and the faults followed the last run's timetable, with three old disks and one empty. The file of
faults leaves out the two restarts behind a partition, which was decided before any verdict. The clocks were set to within 0.1 ms,
and had drifted 13 ms apart by the end. `rollouts_inherited` and `woken_leaders_yield` had no cases there, nor `resources_flat` in either run.

Power was cut to all five replicas seven times. Each time the next term had a leader, within 0.4 s of the command to restart or heal.

**`schedule.jsonl` can lack its last stages, with no warning that counts them.** The failing circuit is 5 to 9 on spine 7, in epoch
4552, lit as all five replicas lost power. The file ends at epoch 4551, and the switches had reached 4553. The replay ended
3 s before there was a leader again: replicas 0 and 1 had old disks, and 3 and 4 were cut off. The summary warns only that 3 and 4
stopped answering, though the manual says that a warning counts the stages that no replica could report.

The stage was probably committed and only not recorded: replica 3 then led and did not halt, which it should have if
a switch held an entry that its log lacked. No read shows that entry itself, so the record does not prove promise 1 for this
circuit. No packet met a dark link. The 13,401 circuits that were matched to a stage of their own epoch all followed it by 11 ms or more.

## What was done about the last three checks

| Finding | Cause | Change |
|---|---|---|
| The last stages missing, and one given up by a forced resume | Only replicas were asked, and epochs were taken to be unique | [The switches are asked too](unreported-stages.md) |
| Stages late at a change of leader | The wrong leader's offset was taken out | [Each stage names its term](unreported-stages.md#whose-clock) |
| A `restart` ended a partition | The checker kept one fault for each node | It keeps one of each kind. The file of faults for seed 80631 on `2f5de4f` passes as it was first written |
| The lost leases of seed 80631 | The network stalled for a whole lease | None |

**The lost leases.** The circuits were gone for 35 to 39 ms, but that is only how long a new session took. Times below are from
the end of the leases. Switches 0, 1, 3, 4, 6 and 7 and three hosts shared one machine, and the host that lost its leases was on another.

| Time, s | The record shows |
|---|---|
| -1.08 to -1.04 | Every node serves its metrics, and no switch has a quiet host |
| -0.83 to +0.01 | A connection to a closed port of the shared machine takes 833 ms to be refused. Only kernels take part in that. The median of 545 is 1.3 ms |
| -0.64 | Switches 3, 6 and 7 each have a host that has been silent for 250 ms or more. Switch 1 has none, and those on a third machine have none. Switches 0 and 4 and one host do not serve their metrics |
| +0.27 | Every node serves its metrics, and no switch has a quiet host |

So some of that machine's flows, and not others, were held up below the product, from between -1.08 and -0.87 s until about 0.
The record does not show where. A lease is 1 s, and each end sends at least every 62.5 ms, so any one of some 14 renewals would
have kept it. A rehearsed test now pauses either end, and requires a circuit to outlast 870 ms and not 1,050 ms.

## The checks of 0.3.0

| Commit | Where | Seed | Length | Faults | Result | Slowest refusal |
|---|---|---|---|---|---|---|
| `be1ae31` | One machine | 131444 | 30 min | 434 kills, 224 pauses, 265 isolations | All 32 checks held | 0.61 s |
| `d0212ec` | One machine | 164974 | 15 min | 244 kills, 105 pauses, 145 isolations | All 32 held | 0.47 s |
| `d0212ec` | Nine machines | 164975 | 7 min | 7 partitions, 8 pauses, 16 losses of power (7 of all replicas), clock steps | The 30 that had cases held | 0.73 s |

Memory in the first and last third of the long run peaked at 21.4 and 22.8 MiB for a host, 18.3 and 18.4 for a switch, and 24.6 and 24.1 for a
replica. Scripts written apart from the harness sent the first voters of grown clusters back to old or empty disks in 72 ways, and restarted an earlier
membership 244 times. No acknowledged schedule was lost. Those scripts also found what the harness did not:

| Finding | Change |
|---|---|
| The stage of `clear-halt` was missing from `schedule.jsonl`, with no warning | It is recorded |
| After `replica remove`, `up` waited two minutes for the removed controller and then stopped the cluster | A non-member holds nothing up |
| `replica add` replaced a linked cluster file, and lost its mode and owner | It follows symbolic links, keeps both, and takes a lock |
| A cluster forced from five to two was `healthy`, and would not have resumed after a power cut | The commands mark replicas spare, and status warns |
| While a host stays down, up to 0.8% of the needs between live ToRs go unmet | None. Its circuits keep their receive ports, as nothing is torn down on a stale row |

A second reader found that taking stages from the switches had weakened `only_committed_circuits`: a leader that commanded before commit
passed. The check was tightened, and finds six such circuits in that history.

## Forced resumes, real drivers and wrong clocks

Until 0.5.0 no history had any of these, and promise 1 rested on the product's own count of dark packets. `record --with` adds them.
It was written from the manual, by a checker that read no product source.

| Choice | Other options | Why |
|---|---|---|
| Ask each device with gNMI Get, about every 10 ms | A recording proxy between agent and device, not built | A proxy changes how a connection breaks when a device dies. A circuit counts as lit only if the state and the configuration both have it, since the state of a device that polls was still dark 150 ms after a Set |
| Outside agents record when they *may* send | Agents that send like the reference one | The worst agent that keeps the rules sends until its lease ends, even when it is dead. Its stretches are in true time, so they can be set against the device's word whatever the nodes' clocks say |
| A preloaded library of 60 lines | libfaketime, tried on one replica | libfaketime takes one setting for all clocks, so it cannot step the date while `CLOCK_BOOTTIME` keeps a wrong rate. It also left files in `/dev/shm` when its process was ended by a signal |
| A forced resume is a write, of any value since the last epoch that a survivor was seen to have | Excusing all writes near it | An excused write stays a candidate for ever. This way one that the survivors held must stay, and so must all later ones |

**A check that passes a forgery can still be blind.** With every clock 25% off, which must break promise 1, `sent_only_on_light` held
in 975 and then 1,866 cases. The planner goes around a silent ToR, and a schedule wanted its ports only seconds after its lease had ended.
The episode now has one schedule rewire every block as the ToRs fall silent. At 25% it then failed in 4 of 674 cases, and
`agents_never_share_ports` in 3 of 1,094. With emulated ToRs, the optics counted dark packets.

| Seed | What failed | Cause | Mended in |
|---|---|---|---|
| 61005 | `pins_kept`, `committed_epochs_rise`, `one_wiring_an_epoch` | Replicas that were given up elected a leader. It refused writes, but answered `schedule show` from its own log: epoch 1813, after clients had seen 2117 | `aa5752a` |
| 1, at 16 ToRs | `acknowledged_finish` | That leader answered `committed` to the repeat of a pin that only its log had | `9b7fe97` |
| 61004 | `bytes_balance` | `replay` called a circuit impossible, since a slow clock measured the dark time as 9,951 us | `caa01f3` |
| 62002, 62005 | `only_committed_circuits` | `clock_error_us` was 438 ms while two hosts had drifted 700 ms apart | `123b8e4` |
| 61009 | `notices_inherited` | A replica took a withdrawal 0.3 s after its restart, and later led with the notices. Probably its copy from a peer was older and came later | `0010715` |
| 1, on two cores | `majority_resumes` | Three replicas found no memo. A replica that cannot see another's data folder deleted that one's live memo; this was reproduced, but not shown to be the cause in that run | `ce6160f` |
| 61008 | `probes_arrive`, `probes_prompt`, `bytes_balance`, `drops_have_cause` | At a load of 100, hosts waited for a processor for 70 to 100% of 30 s, and stood still for 1.8 s. The checks assume less than a second | Not mended |
| 64003 | `bytes_balance` | `replay` said that a host stood still for 585 ms. The hosts waited for a processor for up to 87% of the time, but the check excuses only stalls that the recorder shared | Not mended |
| 65002 | `notices_inherited` | While the survivors were out, `notices ready` said that a job had no notices, though they held nine. By elimination, the leader of those given up answered | Not mended |

There were 21 recordings at 32 ToRs, of 29 minutes in all, on a 32-core machine at loads of 28 to 159. They had 661 kills, pauses and
isolations, with 35 reboots of devices, and 20 forced resumes. No packet met a dark link, and `sent_only_on_light` held in 28,537 cases.
Only four are of `0010715`, which has all the mends: seed 62002 again, and 64001 to 64003. The last failed as the table says.
Two more, 65001 and 65002, are of `3f7dbe8`. The first held.

The two short recordings in the tests take 28 s side by side at a load of 40, and 38 s at 100. On two busy cores, running both at
once left the cluster without a leader for 90 s. They now run in turn there, with fewer looks at the devices, and took 100 s.

Some first failures were the checker's own. Each was traced before the check was changed, and the changes apply only to histories
with a forced resume or wrong clocks.

| Check | Why it was wrong |
|---|---|
| `ports_never_shared`, `circuits_stay` | They ordered and compared the times of hosts whose clocks had drifted by far more than a dark time |
| `guesses_spare_traffic` | The same. By its own host's clock, the hot spot had ended 43 ms before its circuit went |
| `notices_kept`, `notices_inherited` | Three replicas that were given up took a notice, and were counted as the two voters |
| `acknowledged_finish`, `given_up_take_no_writes` | A forced resume may lose an acknowledged request, and those given up may repeat what they said before it |
| `committed_epochs_rise` | A status that names the old generation and refuses schedules claims nothing about the new one |

## Drains, settings, credentials and going back

The histories made none of these requests, so `--with maintenance` was written from the manual alone. A drain, the policy and a
credential are each one more register. Settings go over HTTP only, because the command also rewrites `fabric.toml`, from which a
restarted replica could get the right policy without the log. A rollback or restore is compared with the wiring that was read before,
while the writers of wiring wait: as writes to blocks they would be ambiguous, since the planner's circuits cross blocks.

Random drains found nothing in a minute. Most drains of demand-aware parts were invalid, since a schedule nearly always ran, and none met
a fault at its own switch. An episode that hits the switch and then drains its port found the first fault at once.

| Seed | Check | What was wrong | Afterwards |
|---|---|---|---|
| 71002, 71003 | `drained_never_held` | With its switch paused or cut off, a drain was done after 0.26 s, while ToRs held leases for 0.6 s more. The fault simulator looked only at the committed wiring | Both seeds hold with `15b27bc` |
| 71004 | `drained_carry_nothing` | Replicas that a forced resume had given up refused writes, but their leader still sent its drains to the hosts. For 5 s, probes crossed a spine that had been called safe | The check holds on that seed with `77e6a7e` |
| 72008 | `only_committed_circuits`, `only_committed_lit` | `schedule.jsonl` put 323 stages at one instant, up to 2.6 s after their circuits were up, with no warning. It was 0.3 s after replicas that had been given up returned. Probably their leader committed a stage under an epoch that the forced resume had skipped, and the recorder moved all later stages to its time | Not mended |

Three checks were narrowed after they failed. No history without `--with maintenance` is judged differently.

| Check | Why it was wrong |
|---|---|
| `drained_stay_dark` | It required every switch and device to be dark at once. One that is away cannot be told, and a drain must not wait for it. The manual now promises that no ToR can send, which `drained_never_held` checks with no allowance for a switch |
| `probes_get_around`, `probes_prompt` | With one static spine of three drained and another paused, a pair had only rotor paths. A drained part now counts as the one that may be out |
| `halts_freeze` | A halted controller takes revocations. The manual says only that it refuses schedules |

At loads of 38 to 115 on 32 cores, every check held on `d0209ef` for seeds 72001 to 72006, which cover 32, 64 and 256 ToRs and the other
kinds of `--with`, and for 32588 and 65002, which had failed before. On `f8e1f5e`, 72007 (`maintenance`) and 72009 (`clocks recovery`) held.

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

## A replica that stayed missing: open

Once, at a load average of 90, the history of `test_history.py` ended because replica 1 was still missing 90 s after one of the first episodes. The other four were serving. The nodes' log was deleted with the test's folder before
I read it. Four more recordings with the same episodes, and 85 further episodes of killed, paused and cut-off replicas under like load, did not repeat it. The test now prints that log when a recording fails.

## A deadline that nobody had meant

`rollouts_inherited` has no deadline, but a dead leader was restarted after two turns of the writer, which is 8 s. At a load of 140, one schedule waited 7 s for room for its traffic, and was done just after that restart.
The old leader now stays out until the writer has nothing left to repeat, or for 90 s. The check is as it was. `full_disk` had been left out of that, and failed in the same way once.

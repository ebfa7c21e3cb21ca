# The check of the promises of 0.7.0

A model that wrote none of the product listed what the brief and the manual promise, and judged [recorded histories](../tests/history/README.md) against each.
[How such histories are checked](history-checking.md) has the method. All runs shared 32 cores with builds, at load averages of 55 to 170 unless one is given.

## The list

Checks in bold were missing, and were added.

| Promise | Where | Checks |
|---|---|---|
| No ToR sends on a circuit that its switch has not confirmed | Brief | `no_dark_packets`, `ports_never_shared`, `only_committed_circuits`, `agents_never_share_ports` |
| The same through several devices, and both ways on a duplex link | equipment.md | `sent_only_on_light`, `dead_devices_recalled`, `devices_converge` |
| A duplex link is made and removed whole | requests.md | **`wirings_possible`** |
| Epochs rise, and stale tokens are refused | Brief | `switch_epochs_rise`, `committed_epochs_rise`, `one_leader_a_term`, `woken_leaders_yield`, `given_up_take_no_writes` |
| What is committed survives a minority, also with old or empty disks | Brief | `schedules_kept`, `pins_kept`, `drains_kept`, `settings_kept`, `credentials_kept`, **`pauses_kept`**, `rollouts_inherited` |
| A refused request has no effect, and a repeat none of its own | operating.md | `refused_never_applied`, and the same |
| A new schedule cancels only what the old one has yet to do | operating.md | `schedules_kept`, with **`--with cancels`** |
| Every pair stays reachable | Brief | `probes_arrive`, `probes_get_around`, `probes_intact` |
| Without a majority, matchings stay and schedules are refused within a second | Brief | `nothing_acknowledged`, `refused_within_a_second`, `matchings_frozen`, `circuits_carry`, `service_resumes` |
| Every byte is delivered or dropped with a cause, also where circuits relay | Brief | `bytes_balance`, `deaths_charged`, `drops_have_cause`. Circuits relayed 2 to 17% of the bytes |
| Replay is exact | Brief | `rehearsals_repeat` |
| A part that is called safe carries nothing | maintenance.md | `drained_stay_dark`, `drained_never_held`, `drained_carry_nothing` |
| A job gets whole circuits of its own, or none | reservations.md | **`reservations_whole`**, `reservations_only_granted` |
| It keeps them for its time, and a drain moves them first | reservations.md | `reservations_kept`, `reservations_end`, `reserved_circuits_stay`, **now also beside drains** |
| A dry run changes nothing | requests.md | `dry_runs_drain_nothing`, `schedules_kept`, **`pauses_kept`** |
| It lists each circuit that would go dark | requests.md | **`dry_runs_name_the_dark`** |
| Overload causes no election, and `status` names it | operating.md | **`overload_keeps_leader`**, **`overload_shown`**, **`overload_passes`** |
| A drain or a restart waits until its traffic fits elsewhere | maintenance.md | None, since a history's traffic overflows anyway. Steady traffic was searched instead, as below |

## The check after the last fixes

Timed checks are included. `resources_flat` needs ten minutes, so it had no case. The second row had no outside agents or power cuts.

| Code | Seeds | Episodes | Killed, paused, cut off | Checks with cases | Cases | Failed |
|---|---|---|---|---|---|---|
| `5f2159c1` | 80101 to 80106 | 76 | 162, 52, 45 | 74 of 75 | 507,985 | 1, and 38 more before the checker was mended |
| `aef086fe`, the last | 80111 to 80113 | 29 | 59, 23, 14 | 69 | 169,954 | 5 |

None of the five promises was broken. Circuits relayed 12% and 19% of the bytes.

| Seed | Check | What happened |
|---|---|---|
| 80101 | `schedules_kept`, 38 cases | The checker was wrong, and is mended. A cancelled step lay over a wiring from which a drain had rightly taken a link |
| 80113 | `reservations_only_granted`, 5 | The checker was wrong, and is mended. A forced resume lost a release, as it may, so the job stood again |
| 80106 | `guesses_spare_traffic`, 1 of 155 | [Bug 786](bugs/786-a-waiting-schedule-let-guesses-move-busy-circuits.md), since fixed. To give a false notice two circuits, one stage moved the only circuit of a pair that had sent 85 Gb/s for 100 ms to another spine. It was dark for 21 ms. |
| 80105 | None | **Open bug 787.** With planning on, a schedule that had no changes left was answered `committed` for over 100 s, and `done` only after a pause. One device had SONiC's habits, and its `settled_epoch` trailed by some 600 epochs, or 7 s. Each repeat waited 2 s, and may have begun the wait anew; that is not confirmed |

## The repeat on `ba490515`

Timed checks are included, and none failed. In 36 episodes, nodes were killed 79 times, paused 31 times and cut off 20 times. Clients asked for 378 reservations and 221 dry runs. Circuits relayed 4 to 28% of the bytes.
Changes after that commit are not covered.

| Seed | `--with` | Checks with cases, of 80 | Cases |
|---|---|---|---|
| 97101 | `duplex reservations maintenance cancels recovery` | 62 | 50,146 |
| 97102 | `reservations gateways` | 47 | 72,232 |
| 97103 | `outside duplex clocks` | 28 | 24,245 |
| 97104 | `overload reservations` | 37 | 16,511 |

Together they exercise 75 checks. On that code, six recordings of bad links and six of bad ports passed the untimed checks. Their four timed checks were judged once, on `17e0d767`, and one found [bug 970](bugs/970-a-lossy-leader-handed-over-late.md). `resources_flat` had no case.

A standing cluster cannot be given a bad port. So `ports` starts `heliostat run` with a faults file and an idle trace, and points its own replays and clients at that cluster.

## The last repeats

Another model made these. It had written one change to the product, the fix of [bug 971](bugs/971-drain-under-a-ring-dropped.md). A full set is eight recordings: the plain one, `ports`, and `--with` each of
`duplex reservations maintenance cancels`, `recovery maintenance reservations`, `outside duplex clocks`, `links spares reservations`, `gateways reservations cancels` and `overload reservations`. Timed checks are included.

| Code | Seeds | Load | Episodes | Killed, paused, cut off | Checks with cases, of 80 | Cases | What failed |
|---|---|---|---|---|---|---|---|
| `5575f1c4` | 971100 to 971107 | 43 to 97 | 53 | 121, 35, 19 | 79 | 339,194 | Bugs 786 and 970, and the recorder: [972](bugs/972-recorder-ran-out-of-credentials.md) |
| `50436f4d` | 971200 to 971203 | 94 to 166 | 21 | 51, 10, 6 | 68 | 194,886 | Bug 970, and the checker: [973](bugs/973-checker-missed-a-repeated-undrain.md) |
| `7eb4748b` | 971300, 971301 | 140 | 8 | 3, 1, 0 | 40 | 44,718 | Nothing |
| `f59c2395` | 971400 to 971407 | 129 to 306 | 51 | 113, 34, 21 | 79 | 369,036 | The timed `lit_circuits_usable`, in 9 of one recording's 2,428 cases |
| `3166e104`, with a last change to hand-overs | 971500 to 971502 | 37 to 79 | 31 | 56, 28, 16 | 57 | 169,206 | Nothing, in the plain recording, `links` and `outside` |

None of the five promises was broken. In each of those nine cases the starved recorder had looked at the devices only once in the 2 s, so the record does not show that the circuit stayed lit. The check is unchanged.
`resources_flat` had no case. In the last full set, clients asked for 452 reservations and 407 dry runs.

| Rehearsals | Runs | Result |
|---|---|---|
| Random equipment and faults, with drains and reservations | 362 | No dark packet or shared port. Bytes and `pairs.csv` add up, and a repeat with `--threads 3` writes the same files |
| The same, with a starved host or switch beside a silent one | 58 | The same. One had a pair with no path, with two of its four rotors out and no static spines, which promise 3 does not cover |
| Drains under steady traffic that had dropped nothing | 1,574 | 19 dropped for good: bug 971. On `7eb4748b`, none of 621 fresh ones did |

## What earlier releases stored and promised

| Question | Result |
|---|---|
| Do tests open their folders, backups and tokens? | For 0.5.0 and 0.6.0, yes. The tests of 0.3.0 and 0.4.0 used new keys, so whole folders from those programs were added, and they open. Neither had backups |
| Are those tests steady? | They were not: each archive named ports that an outgoing connection could be holding. They now get free ones |
| Does 0.6.0's manual still work? | Its `test_docs.py` and `test_http_api.py` pass on this program, as do 705 of 715 tests that ran in 37 of its files. Three fail as they were expected to, four were expected to fail and now pass, and two find names that the old manual lacks. One meets a gNMI agent's wait for `timeout_ms`, which is an upgrade step; the rest of its file was cut short |
| Is any name gone? | None of 462 commands and options, nor of 1,609 JSON fields, metrics and columns that a small cluster showed. No key of the fabric file lost its default or range |

## What the product got wrong earlier

| Finding | How | Afterwards |
|---|---|---|
| Bug 780: new settings cost a slow leader its term | `overload_keeps_leader`; 4 of 11 changes of policy in the repeat | None in the same recording |
| Bug 783: a drain beside relays was done, and then up to 4.5% of the bytes dropped for good | 5 of 1,230 rehearsals of random steady fabrics, and one removal in 616 | 2 of 1,350 fresh ones, by 0.01% and 0.04%. The second dropped before drains counted on relays too |
| Bug 784: a static switch's restart dropped 1 to 2 GB, as it did in 0.6.0 | 1 of 21 attempts on real processes | None of 21. Eleven went ahead |
| `status` is slow to name a mild overload | See below | Not mended |

The other failures were the checker's or the recorder's. Bugs [677](bugs/677-checker-knew-no-cancelled-step.md) and [781](bugs/781-histories-fail-on-a-busy-machine.md) have most of them. A second model reviewed the changes, and found two of them too wide.

| Check | Why it was wrong |
|---|---|
| `lit_circuits_usable` | A circuit is not confirmed while its receiver is dead |
| `given_up_take_no_writes` | A survivor that is cut off still answers HTTP, and rightly says that a repeat has committed |
| `guesses_spare_traffic` | A duplex link was built for real traffic in the direction opposite to the false notice |
| `converges` | `replica add` waited for a voter that a spare had replaced. The recorder now starts it, as the manual says |

## Overload on real processes

Real demand does not overload the leader here before the feeders, so the planner's thread was slowed instead.

| Way | For | Against |
|---|---|---|
| **Each reading of the clock on that thread sleeps** | It takes no processor, and never sleeps under a lock. The histories use it | A plan takes as long whatever its size |
| A timer stops the thread after every 25 us | Time grows with work, as on a slow core | It also stops under the lock that the leader's loop needs. On a busy machine each stop lasts longer than asked |

With the first, `status` named the trouble after 2 to 7 s, and dropped it within 2 s of its end. At the default election timeout of 30 ms, a busy machine alone causes elections.
To tell the two apart, a reading took 700 ms and the timeout was 200 ms. The term then never changed in five episodes, beside schedules, pins, reservations and dry runs.

With the second, at about a seventh of full speed, this is [that trace](overload.md) at 256 ToRs. Each is one run of 5 s at a load of 135, with an election timeout of 400 ms. None had an election; at 30 ms, three of five had.

| Needs offered a second | 18,000 | 35,000 | 70,000 | 104,000 |
|---|---|---|---|---|
| Useful circuits a second | 4,200 | 5,200 | 6,400 | 7,400 |
| The same at full speed | 11,100 | 25,100 | | 34,100 |
| Lasting pairs served | 100% | 100% | 98% | 96% |
| Statuses that said `overloaded` | 0 of 5 | 0 of 5 | 4 of 5 | 5 of 5 |

At 35,000 a turn of the planner took 9 ms, but only a quarter of the turns left rows waiting, so the count never reached a second.

## Other checks

| Question | Runs | Result |
|---|---|---|
| Bug 408: is a low packet budget kept? | Its first case: 32 outside ToRs at the least budget that `cluster init` takes, 3,049, over TCP with an MTU of 1,500 | By the kernel, over 10 s: collector 2,765 a second, leader 1,836, switch 1,755. No trouble in `status` |
| Bug 633: does `pairs.csv` add up after a host dies? | 88 random rehearsals with up to four faults and a drain | Each column equals the summary's, to the byte |
| Do circuits stop moving under steady overload? | 126 rehearsals, on simplex, duplex, cabled and one-command equipment | None moved in the fifth second |
| Is a pause exact while a stage gathers a burst? | 20 pauses, 5 pins and 5 drains at 256 ToRs, on real processes | No stage came after `done` |

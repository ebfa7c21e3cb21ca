# The checks of two routes, stalls and upgrades

A model that wrote none of this code read the changes to existing tests and Spin models from `3b067ab7` to `d85f06d4`, but for the table of claims (`b9cc1a82`). It then recorded clusters under faults.
The verdicts on tests and models are by reading. It ran neither Spin nor the old tests.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `test_planner_cost.py` | A need of `shift` may take 2,930 instructions, in place of 2,550. A burst of `squeeze` may take 9.8 million, in place of 8.1 | Looser by 15% and 21%, to fit [a cost that the placer has](placer.md). Two other limits of `shift` are tighter, by 30% and 41%. The planner's unit tests of bursts changed only in how they pause |
| `lit_circuits_usable` | A lit circuit may be idle for 7 s, in place of 2, while a request wants one of its ports | Looser, and rightly, as a trial rests a circuit. But such a circuit must now stay lit for all 7 s to be judged, and a fault in the 5 s before excuses it too. It is unchanged with no majority or no request. Two new forgeries hold both edges |
| `test_no_trial_forgets_that_the_queues_grew` | The case that is expected to fail sends 280 Gb/s, in place of 288 | The workload was changed so that bug 3312 still shows. Nothing now holds 150 ms at 288 Gb/s. The two passing cases are unchanged |
| `test_an_agent_that_is_told_to_stop_leaves_its_successor_nothing_to_wait_for` | It expects the whole wait after a power cut, and no longer after a kill | That is the new design. `KilledInAMove` and test_device_upkeep.py cover the kill |
| `OneOutcome` | It gives the fast engine a request, in place of a faults file's drain | The same 96 drains, and eight more kinds of request. It no longer compares the drain's outcome as the summary prints it |

## As strict, or stricter

| Test | Why |
|---|---|
| test_stalls.py | The row with 34 hosts no longer needs a need to wait 25 ms, so it ends after its first stall. But `test_no_need_waits_for_a_stalled_collector` tries all five, and allows 3 ms over a calm run where 60 ms in all were allowed |
| `DoesNotGoRoundCollectorsThatAreAllSlow`, `MovesToAnotherCollectorAndBack` | They now ignore the empty calls to spares. Where rows go is held as before, and `KeepsInTouchWithTheNextCollectorButSendsItNoRows` counts the calls |
| Light traffic in every period | That behaviour was removed. The new test wants the news within 13 ms at three phases, and exactly 10 reports in 300 ms afterwards. Its traffic is 5 Gb/s, where the old had 30 |
| 21 tests of `GatewayChoice` | They went with the class, for two_routes_test.cpp and route_ranking_test.cpp. Bug 761 now allows no change of route, in place of five. The expected failure of bug 3154 is now a passing case. The limits of 7 and 12 handshakes stay. Exact counts of checks in a search became deadlines of the same size |
| test_gateway_restart.py, `PacingKeepsTheBusiestRolesWithinTheBudget`, `ABusyMomentOrTheStallsOfEveryReplicaMoveNothing` | Four hosts for two; twice the packets; seven stalls for three |
| `probes_arrive`, `drops_have_cause` | A pause of under 0.1 s no longer excuses a loss |
| The fault simulation | It has new trials of classes and of stalls. Overloading flows are smaller only where racks differ. The operator names a spine's only device as the commands do, so the other wording is no longer sent |
| given_up.pml | It has a change of voters that is half done, and one more safeguard to remove |
| The rest | Renames, new arguments, and formats' numbers |

## The models, and promise 1

**Two routes are covered.** routes.pml lets any frame arrive at any time, often or never, and handshake.pml is safe even without the stream. A copy is dropped by its number before it is decoded, and again by its session's sequence.
A wrong report of a death only breaks a session, whose ports stay held until its lease ends. I found no way to break promise 1. Who witnesses a death is in no model, but it bears only on promises 3 and 5.

**The wait after a killed agent is covered only in the driver.** device.pml has the marks, the kill, a rival for the output and the thaw, with five safeguards to remove. It leaves out:

- The leases of the killed boot. handshake.pml has those, and assumes that nothing moves until they end. A thaw does not wait for them, and relies on the driver sparing a lit circuit one repeat of its setting.
  **That broke:** [4621](bugs/4621-a-thawed-circuit-was-moved-again.md). I found no other move that a thaw can make under an old grant.
- A second kill during the wait, two-way ports, and circuits across two devices.

## What is promised, and what was recorded

Each recording had 32 ToRs and the clients of tests/history, on a machine at a load of 40 to 85. The last four had three shared cores.

| Recording | Checks with cases | Broken |
|---|---|---|
| 1. Two gateways, reservations; stalls, kills, pauses and cuts of every role | 47 | None |
| 2. Supervisors, and `cluster restart --force` to the next release, back, forward again, `finalize`, and a restart | 34 | None |
| 3. Each start and each command takes either release by chance; faults, drains, rollbacks and restores | 43 | None |
| 4. Six gateways and four collectors, several hit at once; a leader that keeps stalling | 27 | None |
| 5. Outside agents and gNMI devices, four gateways and collectors; a collector passed on 3,444 copies | 22 | None |
| 6. Outside agents; switch agents killed with a Set unanswered; five waits for ports | 21 | `service_resumes`, twice |
| 7. The same kills with duplex links across two devices; six waits for ports | 28 | None |

The first four ran before the fix of 4621. The scripts for the added episodes were not kept.

In both cases of recording 6, no `status` returned within the 5 s, as each took 7. The recorder itself stood still for 50 s of 154. Requests that were sent in those 5 s were done within 3.4 s, so service had resumed.

| Promise | Judged by |
|---|---|
| No traffic meets a dark link | `no_dark_packets` in all, and `sent_only_on_light` on 6,168 cases in 5 to 7 |
| Commits last, and an upgrade or going back loses no request | `schedules_kept`, `pins_kept`, `acknowledged_finish` and `notices_kept`, in 1 to 4 |
| Every pair stays reachable; bytes are accounted for | `probes_arrive` and `bytes_balance`, in 1 to 4 |
| A stalling gateway or collector holds up no need | Not timed |
| A leader that keeps stalling hands over | It does, and [too readily](bugs/4622-a-crowded-machine-keeps-passing-the-lead-on.md) |
| A box's share serves the commands that only read | [Not all of them](bugs/4623-a-boxs-share-misses-other-boxes-drops.md) |
| `status` with over 128 hosts unheard | With 5 of 1,100 boxes on, it counted 1,095 missing, from the whole folder and from a box's share. The count was right with a collector or a box paused. With no collector, a box's share counted the other four as missing |

These clusters are too small for the placer. So three rehearsals of `shift` at 512 ToRs stalled a switch and a collector, and killed a switch, the leader and a host, 2 to 9 ms into bursts. No packet met a dark link.
In a fourth, in which the host lived, every need was met within 34 ms.

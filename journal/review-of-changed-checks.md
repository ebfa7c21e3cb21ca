# Review of the checks that changed after 0.5.0

A model that wrote none of the changes read the removed and changed lines from `5b901a8` to `54f9b5f`. The verdicts come from reading, unless a row
names a run. It ran no mutants, Spin models or live histories, and did not judge tests that were only added.

## Fault simulation, models and mutants

| Check | Verdict | Why |
|---|---|---|
| Reachability, with single links cut | **Excuses a bug** | Old trials cut no single link, and are judged as before. The new trial counts no spine that the source has lost, even on a later hop. Run without that excuse, seed 93 fails: [bug 183](bugs/183-ping-finds-no-path.md). The excuse stays until that is fixed |
| `Forcer`, when those given up run | Stricter | They now run through restarts of switches. They start once each switch has stored the generation, not once it has heard of it |
| `Forcer`, their answers | Looser, with reason | `unknown` passes for a request that was first sent before the resume, which their logs may hold. It passes even if they do not hold it. Later requests must still be refused, and none may be acknowledged |
| `LogCheck` | As strict | It learns sooner of a sole voter's commits. An entry still counts only once it is stored |
| `PrepareCheck` | Looser, with reason | A switch now recalls a circuit whose receiver's session has ended (bug 54). So a recall fails the seed only when that session is next seen open. A wrong recall just before a session ends passes |
| `History` | Stricter | It also judges pins, drains, cancels and schedules in parts |
| `Weather::finish` | As strict | It hides only the new files that are no part of the log |
| `Scheduler`, `Operator`, `Trial` | Stricter | Every old kind of trial remains. Notices are counted. Some plain trials gain an uploader, so a seed's run is not the old one |
| `forced.pml` | Stricter | A switch's restart was a planted fault, and is now in the model that must hold |
| `device.pml` | As strict | The assertion is the same. The agent may give up a move, and two planted faults test the rest that follows |
| Mutants | As strict | None was removed. The changed ones follow moved code, with the same checks, and four are new |

## Histories

| Check | Verdict | Why |
|---|---|---|
| `outcome`, and `Forgery.misreport` | Looser in one word | `unknown` with "this attempt had no effect" counts as refused (bug 82). It must come within a second and never take effect. `test_http_api.py` still requires a plain `refused` without an id |
| The writers' "no leader can say more" | As strict | It only decides when to repeat. The record keeps the true answer |
| `probes_arrive`, `probes_get_around` | Stricter | Each probe that was owed still is. A drain and a fault on one node count once, and otherwise one kind must arrive |
| `drained_never_held` | Stricter | Only the outage and 0.5 s after it are excused |
| `drained_carry_nothing` | Stricter | It stays on beside one fault, and must judge a case |
| `bytes_balance` | Stricter | No byte may count twice |
| `notices_kept`, `notices_inherited` | Stricter | Every read is judged. Only a forced resume excuses a loss |
| `guesses_spare_traffic` | Stricter | The same without drift, and now judged with it |
| Gateways in `majority.py` and `drops_have_cause` | As strict | Earlier histories had none |

## End-to-end and unit tests

| Check | Verdict | Why |
|---|---|---|
| `test_old_circuits_stay_until_the_new_ones_are_lit` | **Was looser; tightened** | Staging now keeps a heavily loaded circuit whatever the order. A second, light load leaves only the order to keep it. Run: passes |
| `test_nothing_passes_through_drained_tors_or_ports` | **Looser, with reason; tightened** | Static spines must drop nothing at 99 Gb/s, not 115, as drained ToRs no longer relay. At 115, switching off must add no drop. Now those drops must all be overflows, and 99 has its own control. Run: passes |
| `MeasuresRatesByTheAgentsClock` | **Was looser; tightened** | Any number of steps passed. Their sum is now fixed. Run: passes |
| `circuits_still_move` | As strict for the switches | Both must move. The host must receive over a circuit, which may be an old one |
| `test_idle_time.py` | Unchanged | |
| `staging_test` | Stricter | Two tests expected a move at the deadline. Now nothing may move without room, and the move must follow once there is room |
| `test_patterns.py`, `test_rehearse.py` | Stricter | Fewer drops than rotors; bytes add up exactly |
| `test_notices.py`, `notice_delivery_test`, `notices_test`, `notice_handler_test` | As strict | Notices are in the log, so a majority answers and there is no fetching to test. Order, clocks and restarts are tested through the leader, and the quotas in `notice_ledger_test` |
| `test_operator.py`, `test_access.py`, `test_metrics.py`, `test_resuming.py` | As strict | They follow new refusals. The restore after losing every disk gains a `force-resume` (bug 3) |
| `test_report.py` | As strict | Twelve lines must differ, where ten did |
| `restart_test` | Changed with the product | A replica that is no member may be named as gone (bug 9) |
| `random_faults_test`, `forced_resume_test` | Stricter | A replica that was given up may no longer stop |
| `handshake_test` | As strict | The receiver moved off the silent host, which gets no circuit (bug 54). The wait for the lease is the same |
| `grain_test` | Changed figure | 60 frames for 30, within the same 1. The reason for the doubling was not checked |
| `experiment_runner_test` | Slightly looser | The last resume comes at or after 200 ms, not at 200. The reason was not checked |
| `linux_driver_test` | Changed with the product | Rules that cannot be restored are a reported fault and no longer end the agent. It still reports no stop |
| `exporter_faults_test` | Stricter | Two warnings became refusals |
| `committed_state_test`, `access_test`, `kept_keyring_test`, `ocs_codec_test`, `schedule_file_test`, `stall_watch_test`, `rollout_test`, the rest | As strict | They follow new interfaces, formats and fixes |

## Promises

| Promise | Verdict | Why |
|---|---|---|
| 1, Linux ToRs | **One more assumption** | Cores, as well as the queue, must let go within an eighth of a lease, though only when the agent dies or freezes. That is the open part of bug 74, and no fix of it |
| 2 | Stronger | A restarted switch still refuses replicas that were given up |
| 3 | Stronger, but see bug 183 | It covers single links |
| 4, refusals | **Weaker** | With a request id, the answer is `unknown` or `committed`, not `refused`. The attempt still has no effect. The old answer could be false (bug 82) |
| 4, resuming | **Weaker** | With most disks empty it needs `force-resume`. Resuming by itself could found a second cluster (bug 3) |
| 5 | Stronger | No byte counts twice |

## The checks that were known to excuse too much

| Item | Mended |
|---|---|
| `circuits_still_move` | Yes. No other test waits for that counter to rise |
| Probes beside a drain | Yes, with two forgeries |
| `drained_never_held` | Yes, with a forgery of the 50 ms pause |
| `drained_carry_nothing`, `drain_under_fault` | Yes. A host is hit one time in four |
| Uneven sizes | Yes, in `AtUnevenSizesDeliversWhatPacketsDo`. It allows 6% at 85% load and above, where `crosscheck` allows 3% |
| Drops in `test_patterns.py`; guesses under drift | Yes |
| `link_rates_test.cpp`, `TilesLieSideBySide` | Yes. Neither asserts its bug |

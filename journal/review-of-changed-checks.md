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

## Changes after `54f9b5f`

Another model, which wrote none of them, read the lines that were removed or changed from `54f9b5f` to `0cb2ba0`. It built nothing, so it ran no unit tests, fault seeds, mutants or Spin models.
"Run" means with a program that another had built from nearly the same code.

| Check | Verdict | Why |
|---|---|---|
| `test_notices_that_are_mostly_bad_cost_few_moves_and_no_bytes` | **Looser; the original is kept** | A sum lets one trace cover another, and now has 0.9 points to spare. The reason holds for seed 1: renumbering its ToRs turns the result either way, before and after the fix. Seed 6 has a loss of its own: [bug 220](bugs/220-bad-notices-can-cost-a-little.md). The other two assertions now cover five traces |
| `test_the_queueing_that_ranks_candidates_is_that_of_packets` | Stricter | A figure under half of the packets' used to pass, and a failure was excused. Only flows count from another moment, and the four cases that pass have none. The case with flows is a strict expected failure. Run: the old test passes unchanged. Neither engine now counts a flow's wait at its source, as the manual says, so some of bug 114's "257 to 80" is a change of definition |
| `OnlyAReplicasKeyForcesAResume` | **Looser in one case, with reason** | The old input, a keyring with no operator, is now let in. Otherwise nobody could resume after a rotation and the loss of every disk (bug 180). It still takes a replica's key. A revoked operator beside a valid one, and a revoked token by name, are refused |
| `restore_trial.cpp` | As strict | It demanded a restore that the manual refuses. It now demands that refusal exactly when a pin is on a drained part, by the test's own record of the drains. The final comparison is the same |
| `upheaval.cpp` | As strict | The operator follows a second wording of the same advice, within the same number of tries |
| The storm's `mend_after_forcing` | **Looser, with reason** | Its operator waits 100 ms a round, and empties a replica that holds another, later log. No leader may overwrite such a log. The referee is unchanged, and an earlier log must still give way by itself. But this operator reads the disks, so the storm does not show that a real one would be told which to empty |
| `kill` for `heal` or `resume`, in two tests | Changed with the product; as strict | A node that was let back did work that the results counted (bug 164). The times and the bound on bytes are the same. Run: the old end-to-end test fails only on that word. The cost is that such a node's bytes are bounded, and not counted exactly |
| Two mutants | As strict | A spine is still never newly taken for down, and the same byte is lost, at the only place that counts deliveries. The checks are the same. Each of the 56 patterns matches once |
| Bug 149, `test_the_drain_ends_once_its_traffic_has` | Looser in time, and hides nothing | It waits 20 s for 3, but is no longer excused, and steps must remain. Run: it passes with 3 s too. `DrainBesideSteps` holds the drain to 3 s of simulated time |
| Bug 95 | Replaced; as strict for collectors | The expected failure that was removed was arithmetic on the pace of writes, which cannot see rows merge. `UpdatePace` runs a collector, and allows it 60% of the budget where that allowed all. Its lower bound fell from 50% to 40% with the collectors' share. Of what stays open, only small budgets have a test: emulated traffic, large schedules and snapshots have none |
| `forced.pml` | Stricter | Both assertions now cover every earlier resume, and not only a branch's ancestors. No case left `spec/check`. A wrong clock together with two resumes in a row is not claimed to hold |
| `ReachabilityCheck` | Stricter | The excuse for bug 183 is gone |
| `test_old_circuits_stay_until_the_new_ones_are_lit` | As strict | `lost == 0` also passes, which matters only if the control drops nothing. Run: the old test passes unchanged |
| `Rig::finish_times` | As strict, but for flows to all | Such a flow now ends with its last part. Parts are counted and not told apart, so one twice and another never would pass |
| `growth_test` | As strict | The grown replicas had a layout for the old number of ToRs, which no real process has. The assertion is the same |
| `test_squeeze.py`, `test_notices.py`, `linux_driver_test`, `test_gnmi.py`, and the marks taken off for bugs 100, 116, 117, 215 and 217 | Stricter | More is compared, or a failure is no longer expected |
| `exporter_faults_test`, `time_series_test`, `toml_limits_test`, `feeds_test`, `frame_links_test`, the rest | As strict | They follow an option's name or an interface, with the same inputs and figures |
| Promise 2 | **Weaker in words** | An old or empty disk may vote when every voter agrees. The product did so already, and could not return from a power cut otherwise |
| Promise 4 | **Weaker** | Requests also need half of the demand-aware switches. That is the cost of the fix of bug 11, which the page had left out |

## Changes after `e1da2fa`

A third model, which wrote none of them, read the lines that were removed or changed from `e1da2fa` to `6c2ee05`. It ran one fault seed, and no mutants or Spin models.

| Check | Verdict | Why |
|---|---|---|
| `PhysicalLimits`, one frame period more | **Excused a bug; tightened** | The check is new, and old seeds draw the same. But its windows began 51 ms before the traffic, so it could not see an overload start, and it excused every window. They now begin with the rows. Run with no excuse: 10 of 759 seeds fail, all in the first window with slow servers. That is [bug 313](bugs/313-overload-starts-above-servers-rate.md), and only that is still excused |
| `known_traffic.h` | **One exclusion hides a bug** | Copies whose whole-second starts round apart are doubled: [bug 314](bugs/314-copies-rounded-apart.md). Run without that exclusion, two of the first 15,547 seeds were 24% and 117% too large; they are of the kind in bug 262, which knew of 12%. Exporters that take turns and restarts that leave no trace do equal other traffic. The 2% is loose for views that differ by 1% |
| The packet engine | Wrong by itself | Its own comment already aimed at even shares, and the three tests do not use the model. Run on their inputs, the old engine took 4.4 ms over a flow of 12.5 MB, where the new takes 0.29, and ended equal flows apart. But faults were sought only where the engines disagreed, and even shares are now an assumption of both, so agreement on completion times is weaker evidence. The change to the reference gave 11 of the 19 fewer misses in those |
| `Forcer::strike` | Narrower, with reason | It meant to keep all that had committed, and an entry on a majority has. A forced resume may lose such an entry. No check changed |
| `Nemesis::may_lose_data` | Narrower, with reason | The manual already said that a voter is without its data until it counts again, and a marked disk does not count |
| `Upheaval::order` | Stricter | Any other refusal now fails the seed |
| `Upheaval::holders_of_log` | Looser, with reason | It follows the new advice, and empties only replicas of the log that was given up. But it reads their disks, and the advice names only one of them |
| The last schedule goes to every replica | Easier, with reason | Run on `28b86e55` with each try printed: in seed 1,625 none went to the leader, and no replica named a wrong one. The deadline is the same. That request no longer depends on finding the leader |
| `test_set_date.py` | Changed with the product | An expired certificate is refused again, which has its own test. The date of 21 years ahead became 19, and 30 years behind was added |
| `test_the_hops_add_up...` | Stricter | 1% for 10%. The old sum mixed two needs. Nothing checks the new figure for detection by itself |
| `circuit_log_test`, `frame_links_test`, `upgrade_test`, and the marks taken off for bugs 114, 174, 209, 216, 218, 220 and 222 to 225 | Stricter | More is compared, or a failure is no longer expected |
| `replication_test`, `receiver_test`, `ocs_session_test`, `backup_test`, `test_notices.py`, `test_unusable_circuits.py`, `test_deployment.py`, `processes.py` | As strict | They follow the product or mend a fixture, and their figures are still exact |
| `members.pml`, `founding.pml` | As strict | The weaker assertion is only under `THE_REVOKED_NEVER_RUN`. No case left `spec/check` |
| `growth_test`, in `05200af4` | As strict | Only the layout's number of ToRs changed, to that of the fabric. The assertion is the same |

### The arguments of impossibility

These were judged by reading. Each gap costs availability, and none loses data.

| Argument | Verdict | Why |
|---|---|---|
| Contradiction 2 | Holds, given leases | Without them a ToR could keep its circuits, but a dead one would hold its ports for ever |
| Contradiction 3 | **Holds only after a reboot** | An agent whose process alone restarts could vouch for its disk by a note in `/dev/shm`, as replicas do. With a record of its open Sets, it could also confirm other ports at once. Neither was tried |
| Contradiction 6 | Holds | |
| Bug 201 | **Not shown** | A switch of 0.5.0 does leave a trace: the log admits its boot. So the second log can show that this switch ran as 0.5.0 after the first upgrade, which copies started beside the cluster cannot. `upgrades.pml` has no such step. It holds if no switch was admitted meanwhile |
| Bug 207 | Holds while switches may lose their folders | The switches would refuse that leader. Trusting its voters only once the switches accept it might close the case, at the price of one more assumption. `spec/revoked.pml` has since shown that a cluster that began on three machines breaks that assumption |
| Bug 243, two switches | Holds while they are the only witnesses | A collector or host could be a third. That was not tried |

## Changes after `6c2ee05`

A fourth model, which wrote none of them, read the lines that were removed or changed from `6c2ee05` to `61b3e974`, and three earlier changes. It built nothing, and ran no fault seeds, histories, mutants or Spin models.
"Run" means with programs that others had built: from `006a1a73`, and from `bf4abfa6` for "before".

| Check | Verdict | Why |
|---|---|---|
| `test_drain_room.py`, "a sender of two pairs" | **The new mark excuses a regression** | Run: before, the drain waits and drops nothing. Now it ends, and 2.3 of 495 Gb/s are dropped for good. The fix of [174](bugs/174-drain-overfills-shared-routes.md) and 301 caused that, though its sweep fell from 52 such cases to 3. The old cases have the same inputs and checks |
| Promise 4, a client that is held up | **Weaker in words, twice** | It now excepts a pause for most of the second, or as the second ends. No client can answer while it is paused, but this one also listens for 150 ms after it wakes, where it used to blame the replicas at once. `PausedCall` holds other pauses to the second, in virtual time |
| `LeavesAsManySwitchesAsAForcedResumeNeeds` | **Looser, with reason** | Four demand-aware spines on three machines are taken again, as in 0.5.0. That is open bug 243 again, whose expected failure has only two spines |
| Forced resumes that now name spares, in eight files | Changed with the product; as strict | With too few switches that remember a leader, every silent spare must be named (bugs 260 and 382). What follows each resume is the same, and the expected refusals are still exact. With the switches' folders kept, the tests still name no spare. The test of a wrong date names them too, or it would pass on that refusal. Not run. A script with a bare `force-resume` after a total loss failed until the second fix of 382, which put the bare command back in most of these tests |
| `test_nor_is_one_that_is_down_on_a_running_machine` | Stricter | It also covers a log in a folder of its own, and follows the advice of `status` to the end |
| `wait_in_vain` | As strict | It waits 5 s for 30, but demands the refusal before and after. Run: both its tests fail before their fixes |
| `LateHost.SpreadTraffic...` | Looser, and hides nothing | Its limit rose from 19,200 steps to 30,720. The journal counts 19,184 with the fix, and 144,937 without |
| `expect_removal_only_once_it_is_back` | Slightly looser | The message need not name step 2, which a withheld step's no longer does. The spine and the circuits are checked as before |
| `NamesTheNodesThatNeverGetReady...`, `AnEarlierSummaryIsGoneForGood...` | Changed with the product; as strict | A failed run must leave the earlier results as they were (bug 297). Five files must be gone at the folder's first sync, where one had to be |
| `test_a_schedule_is_given_the_time...` | As strict | It demands one warning of lateness, which the manual promises, and no other |
| `AStoppedClockIsWrongEvenInMostRecords` | As strict | Two equal records a second apart now need `--repeats` (bug 314), so one has another count. The assertion is the same |
| `known_traffic.h`, `PhysicalLimits` | Stricter | The exclusion and the excuse are gone. By the generator's first draws, seeds 6171, 18908 and 22591 still make the same recordings |
| `ADamagedFileLetsInNobody...`, the 305 test, `test_a_named_token_acts_alone...`, `...put_back_as_it_was_issued` | Stricter, or as strict | A viewer is refused too, the first answer counts, and the folder's key stays. Deleting a share first keeps the last of these from passing by the new record of the founding |
| `founding.pml`, `upgrades.pml` | Stricter; a comment | Marked shares may come back at any time. No case left `spec/check` |
| `share_without_budget` | As strict | It leaves out the mark, which only replicas read, and the data of the share's other processes. The host keeps its own data from start to start |
| `test_a_drain_that_waits_for_the_disk_of_a_host...` | As strict | A host now writes that file at its first start, so the test replaces it. The assertions are the same. Run: passes |
| The recorder's writers | Stricter | Every halt now meets a new request |
| `backup_test`, `kept_store_test`, `rig.cpp`, the rest | As strict | They follow an interface, or wait for a condition |

### Marks that were taken off

| Bugs | Verdict |
|---|---|
| 260, 301 to 306, 312, and 174's "another receiver's relays" | Run: each test fails before, and passes now |
| 59, 294, 309 to 311, 313, 314, and 262's seed | Run: each passes, in unit tests that others had built. Each old input is still tested |
| 323's last step under a new leader | By reading: the check is the same as under one leader |
| What is left of 174, 262 and 323 | Each has a new expected failure |
| What is left of 59, 260, 294 and 303 | **No expected failure.** Their journal files state the limits |

### The journal from bug 320 on

Each file has its finder, symptom, cause, fix, cost and test, and each test that it names exists, with these exceptions.

| Bug | What is lacking |
|---|---|
| 364 | Only the manual changed. Its steps were the bug, but no test follows them |
| 352 | Only the manual changed, so it is open. No fix was built |
| 345 | Open, and no fix was built. Its mark names no exception, so a rehearsal that fails would pass too |
| 387, 388 | Open, with expected failures, and no fix was tried. The fix of 368 caused 387 |

## Changes after `ec9e669`

Another model that wrote none of the changes read them, and the last edits of `f9b0dd9`. It ran `test_history_faults.py` and the tests whose waits it
mended, but no C++ test, Spin model or live history.

| Check | Verdict | Why |
|---|---|---|
| `acknowledged_finish` | Looser in one case, stricter in another | The old one was wrong: a call can commit before a forced resume and return after it. A request in doubt is now judged from its next acknowledgement, where it was skipped |
| `effect` | Looser, with reason | Only for a request that the resume may have lost, and that was repeated after it |
| `rollouts_inherited`, a schedule that ended | As strict | The old one took a replaced schedule to be under way for ever. `acknowledged_finish` still catches one that turns `invalid`. Any overlapping schedule or drain explains `replaced`, even one of other ports |
| `rollouts_inherited`, a repeat at the old leader | **Looser** | The writer cannot know the outcome there, so the case is not judged. An abandoned rollout hides in about one case in twelve. The old check was not seen to fail this way. The excuse also covers a leader that was killed or cut off |
| `bytes_balance` | **Looser on a loaded machine** | The kernel's count adds up all waits between two samples, 2 s or more apart. So many short waits can excuse one stall of 500 ms or more that was the host's own. The byte sums are judged as before |
| The recorder's replays | As strict | That refusal comes before anything is sent, and the recording fails if no lead is long enough |
| `LogCheck::learn` | Stricter, and right | It now ends a run exactly where `recovery.cpp` does. A stray record no longer counts as stored, for or against the replica |
| `device.pml` | Stricter | It has more states and one more planted fault. It assumes a mark before each Set, though the driver goes on if the device refuses the mark again. That, and a mark that someone removes, are not modelled |
| `FollowersWaitOutTheLongestCheck`, removed | Rightly replaced | Its pause of 4 s stood for a count that no longer blocks. `LongDrainChecks` demands an answer during the count. No test runs the 32,768 ToRs |
| Bare `force-resume`, in six files | Stricter | The command must succeed without the spares' names |
| The test of most shares (bug 413) | Rightly replaced | It asserted the rule that was the bug. Its successor demands the refusal |
| Waits for any advice to force a resume | **Unsteady; mended** | That advice also shows while a replica is still starting, and the next command is then refused for that replica. Seven cases in `test_recovery_on_machines.py` and one in `test_machines.py` now wait for the command that they expect. Found by reading, not seen to fail. Run: each passes four times or more, once on two cores |
| A viewer's `ping` | Changed with the product; as strict | It exits 2, and a new test demands the reason |
| The withheld steps, `staged_support.py`, `LateRepeats`, `linux_driver_test`, `backup_test` | As strict, or stricter | Every old case remains, with its load and limits |
| Marks taken off: 294, 323, 353, 360, 387, 388 | As strict, or stricter | Each check is the old one, or demands more |
| Marks narrowed: 345, 359 | Stricter | Only the named error is excused |
| `forced.pml` | As strict | The assertion in `hear` now exempts empty replicas, but no old case has one. The two new cases have no ordinary elections |
| Marks taken off: 412, and 174's "a sender of two pairs" | As strict | The inputs and checks are the same. Another case of 174 has the mark now |

## Changes after `0e67523e`

A model that wrote none of it read the lines that were removed or changed from `0e67523e` to `72483b66`. It built nothing, and ran no mutants, Spin models, histories or test files.
"Run" means with programs that others had built.

| Check | Verdict | Why |
|---|---|---|
| The request trial's far steps, from 1 hour to 300 days | The test was wrong; as strict | Run in a debugger on the old trial: in seeds 1,357 and 3,109 the leader's clock jumps by exactly an hour just before the failure, so the step was rightly due. Both pass now. The trial's log prints such a jump as about 1 ms |
| The equipment trial, under a cabling | **Looser than it needs to be** | After seeds failed, its operator stopped pausing the planner and sending staged schedules. A full bundle rightly blocks a change during a pause, and bug 480 breaks a staged one. But both went for every cabling, however ample, and only six of the twelve trials that did not converge were traced. "Done before it is lit" is judged only while planning is paused, so it is never judged there. Run on one-way circuits: `--force` does end a schedule's or a pin's wait for a fibre. No test shows that |
| Bug 480's mark | **Too wide** | It names no exception, so a cluster that fails to start passes too |
| `Devices`, `restore_trial`, the order of a seed's trials | As strict, or stricter | A device's fault excuses only the circuits that cross it. Every old trial still runs |
| The mutant "a replaced schedule undoes a staged one" | Rightly replaced | Its line is gone, and its successor removes the line that now does that job. Each mutant's pattern occurs once |
| The mutant "a restarted agent removes the halves that it cannot trace" | Dropped, with reason | It was new, and 1,200 seeds did not catch it. `fibres.pml` and `cabled_test` hold the rule, and the fault simulation does not |
| `withheld_steps_test`, `waiting_steps_test`, `committed_state_test`, `test_step_beside_staged_schedule.py` | Changed with the product; as strict | By design, a new schedule cancels what the old one has not staged. They now demand that the circuit stays, under a new leader too. Pins keep the cases beside a staged schedule |
| `backup_test`, a second bare rollback | Changed with the product | Bug 426. It asserts only that the rollback is remembered, but `test_rollback_after_cancel.py` and the request trial check the wiring |
| `ASendersDrainedRotorPortsHaveNoRoom`, `PairsShareTheRelaysToTheirReceiver` | Looser, with reason | Three drains that ended now wait, which is the fix of bug 174. The reasons are exact, so no room is still told from doubt, and a light pair must still go |
| No rotor overflow is estimated without rotors | Hides nothing | With no rotors it was already zero whenever the sender had traffic off circuits. Run: twelve random drains on static-only fabrics drop the same bytes as in 0.6.0 |
| The tests of bugs 352 and 359 | Changed with the decision; as strict | Each asked for a behaviour that was not chosen. They now demand the trouble in `status`, and that a trickle loses no byte |
| `device.pml`, and the tests of labels | Rightly replaced | The mark is gone (bug 404). Three planted faults replace its three, two more are new, and the assertions are the same. Another test still holds the wait for the write lock |
| `AFrozenDevice...`, `APortThatNeverGoesDark...`, `AnAgentOutwaitsItsOwnSet...` | Changed with the product; as strict | Only lost state ends a contact (bugs 431 and 432). The port is never opened, and no Set passes one that may yet land |
| An idle agent does not notice another cluster's claim | **Promise 1 needs an assumption** | It used to stop within a second, before the newcomer's wait was over. Now ToRs go on sending until the device reports the change. Promise 1 does not say that nobody else drives the device. Promise 2 is untouched, as the next Set is refused |
| `call_turns_test` | Changed with the product; as strict | Waiting calls go ahead once one finds no leader, and slow calls must now release nobody |
| `ranking_test` | As strict | The old cases rank packets, with the same winners. Rates have new cases, with the ties that bug 116 asked for |
| `ARecordThatBridgesAPauseIsStillADuplicate` | Stricter, but for one case | Rows are compared, where they were counted. One of six cases has two readings, and is now refused (bug 262). `known_traffic_test` keeps its limit on such refusals |
| Records without a time, triggered flows, a sampling rate of 0 | Stricter | What was left out or guessed now needs an option |
| Promise 3 | As strict | It adds the packet network |
| Promise 4, reboots | **Weaker in words than the product** | One voter down and another rebooted always stopped a cluster of three, and the page now says so. But "most voters are down or rebooted" also covers mere crashes, where a majority's return is enough |
| `handshake.pml`, `prepare.pml`, `members.pml`, `tests/history` | As strict, or stricter | No case or check left them. `prepare.pml` lets a switch recall a circuit that has lost its light, which is new to it |
| Marks taken off: 262, 345, 409, 418, 423, 426, and 174's last case | As strict, or stricter | Each old input is still tested. Bugs 541 and 544 have new marks |

Since then, bug 480's mark names its exception, and both promises are reworded as the review says. Pauses and staged schedules are back wherever no fibre
joins two devices. A later seed showed a second way not to converge, [bug 481](bugs/481-no-policy-kept-a-fibre.md); whether the six untraced trials were that is not known.

## The histories, from `0e67523e` to `17e0d767`

A model that wrote none of these changes read them. "Forged" means that a written-out record was misjudged before the mend, and is judged rightly now. No second model has read the mends.

| Check | Verdict | Why |
|---|---|---|
| `reservations_only_granted` | **Wrong both ways; mended** | Forged: it failed when a forced resume or a restore rightly undid a release. It passed a job that had not asked |
| `reservations_kept` | **Loose; tightened** | Forged: any rollback, restore or forced resume excused a loss. Now only one that may lack the reservation does. A higher priority on the same pair still excuses one, even if both would fit |
| `reservations_whole` | **Loose; tightened** | Forged: a job passed with one or none of its two pairs |
| `guesses_spare_traffic` | **Loose on duplex links; tightened** | Forged: a busy pair in the other direction could lose its link. One-way circuits are judged as before |
| `overload_shown` | **Looser than its claim** | It claimed 5 s, and took any time. The timed `overload_shown_soon` now holds the 5 s |
| Episodes of bad links | **Judged for safety only** | No check read them, and planning could be paused for distant replicas. Two timed checks are new, and one found [bug 970](bugs/970-a-lossy-leader-handed-over-late.md) |
| `schedules_kept` | Looser, with reason | Part of a step passes only after a rival schedule, and not once a read has shown it whole, unless a forced resume may have lost that |
| `woken_leaders_yield` | Looser, with reason | Calls that overlap have no order |
| `drained_stay_dark` | Looser, with reason | A device has 5 s more after a kill, for which its agent waits. Commits and ToRs are judged as before |
| `majority.py`, `verdicts.py` | As strict | A constant moved, and `--only` is new |
| The recorder's wait for a new leader | **Looser in time; not mended** | The old leader stays out until the schedule ends, so `rollouts_inherited` allows up to 90 s |
| The recorder's looks at devices | As strict with one device | With two, the survivor is not seen while the other is dead |

## From `17e0d767` to `7eb4748b`

Another model, which wrote none of these changes, read every removed or changed line. That includes the mends above. No Spin model changed.

| Check | Verdict | Why |
|---|---|---|
| The two `GatewayChoice` tests, and promise 3 | Stricter on the promise; **one limit is gone** | They demand that every silent gateway is left as soon as the first. The old ones limited moves under overload by the very patience that weakened the promise. No test holds its replacement, the longer life of idle connections |
| The mends of `reservations_*` and `guesses_spare_traffic`; `overload_shown_soon` | Stricter, and right | The one new excuse is a release that a forced resume or a restore may have undone |
| `optics_follow`, `drops_have_cause` | Looser only beside bad ports | No earlier history had any. A bad port's excuse in the first has no end, and in the second it covers any amount |
| `DrainedRelaysPutOnlyTheLastOfTheRoomInDoubt` | **Looser, with reason; tightened** | A drain at 140 Gb/s now ends, by design. Nothing showed that it drops nothing, so four rehearsals from 140 to 370 Gb/s now do. Run: they pass |
| `PairPaths.WhatItKeepsByDistance...` | Changed with the product | Beside a drained ToR it expects a share, 99%, in place of a sample |
| The mark of bug 816, taken off | As strict | But its one ring did not stand for all: [bug 971](bugs/971-drain-under-a-ring-dropped.md) |
| `test_dense_notices_do_not_shift_a_recorded_schedule` | Stricter | Ten seeds, and no tolerance |
| The marks of bugs 732 and 920, taken off | As strict | The inputs and assertions are the same |
| The engines beside a packet network | **Its load was changed; restored** | It went from 1 to 1.1 because the drops were near the margin. Both now run. Run: they pass |
| `Stretches.*` | One stricter, one changed with the product | Changes every 2 ms must each be solved, where it was 7. So the limit on work rose from 500 solutions a second to 1,500 |
| `Evidence.AStatusSaysNothing...` | As strict | It asks the code that requests use, in place of a dead function |
| `TheQueueThatAHeavyPairLeaves...` | Stricter | The queue lasts 25 ms, where it lasted 10 |
| `test_a_forced_resume_passes_over_the_revoked_key...` | The test was wrong; as strict | The command still reads the old `cluster.toml`, and the supervisor no longer does. Run: it passes |

## A second reading

A model that wrote none of the changes read those from `94061676` to `29ef7f8e`. It built and ran nothing, so timings and memory figures are their authors'.

| Check | Change | Verdict |
|---|---|---|
| The recorder's judge of promise 3 (`023ba7e3`) | 250 ms for a host's links to go and return, from 62, even if no switch was silent | Looser without good reason. Undone in `5c43df59`, and bug 781 is listed again |
| Promise 4, circuits on trial | They may idle for 250 ms without a majority, where 20 was promised | Weaker, and no need for it was shown. It still stands, now as open bug 3164 with an expected failure |
| `test_fast_engine`, seed 4042 (`a4a36b6c`) | Both engines play one schedule, over all of four starts | Looser. Removing luck is a fair reason, but planning is no longer compared, and the new form was never seen to catch bug 582. Keeping the old case beside it would be as strict |
| `test_named_tokens`, a revoked voter (`e8d50596`) | Waited only for a leader, not for service | Looser without good reason. Mended in `9d72217d` |
| `test_fast_requests` | One case that passed is an expected failure | Looser with good reason: trials caused bug 3113, which is listed. The margin is still 40 ms |
| `test_rehearse` | A circuit in use goes at 500 to 522 ms, not 250 to 252 | Looser with good reason: that is a trial's recorded cost. The step's other circuit has the old limit |
| `test_restart_without_agent` | One limit went from 3 s to 5, and another from 20 to 7 | Looser with good reason: the first equalled an intended wait of 3 s. The second is stricter |
| `test_partly_built` | Equality became 2 to 5%, without circuits, on three fabrics | Looser with good reason: only the rewrite that caused bug 3108 could give equality |
| `scripts/sanitize` | The thread sanitizer skips simulations with one thread | Looser with good reason: they have no race to find. The two with threads still run |
| `spec/check --deep` | Three switches, with no ordinary election | Looser with good reason: the old case never fitted its memory. Nothing checks the two together |
| The idle gNMI agent | It may send one kind of Set, which must be refused | Looser with good reason: the fix of bug 2809 needs it |
| `TakesNoCircuitWhosePacketsItsFirewallDrops` | Sends the rack's own packets. Recovery has 4 s, not 3 | Stricter than the expected failure that it replaced. The extra second has a good reason: the first closure grew by one |
| Tests of bugs 243 and 3146 | They passed for a time, and are expected failures now | With good reason: unsafe fixes were undone. `spec/forced.pml` and the promise's quorum are as before |
| `test_drain_room` | The first drain is forced. Drops are judged over the whole run | As strict: forcing keeps the old setting, in which a rotor goes at once. The rest is stricter |
| `test_no_trial_passes_in_the_lull_of_another_pair` | Excuses under a third of the pairs, if they also drop with no drain | Looser with good reason: that is bug 3115. It does not check that the drain adds nothing to those drops |
| The fault simulation's check of swaps | Its own exhaustive search, and a limit of 3 s | Stricter. The limit is looked at only when another change of reservations commits |
| `test_rotor_groups` | Drops agree within one point, in place of delivery within 3% | Stricter |
| Expected failures of bugs 2115, 2818, 3047 and 3109 | Moved to what is left of each bug, or to more seeds | As strict |
| Expected failures that became plain tests | | As strict, or stricter |
| `test_true_figures` | A workload was raised, and put back | As strict |
| `tests/faults/trial.cpp`, `tests/mutants`, `spec/upgrades.pml`, `.ci/run` | The same logic, new cases, or other counts of jobs | As strict |

The old case of seed 4042 was then put back beside the new one, and passes.

## A third reading

A model that wrote none of these changes read the two tests that give drains more time in `f3cab7b4` than in `c956aa76`. It did not run the old ones.
Both follow from [bug 2301](bugs/2301-drain-in-a-lull.md): a drain needs room for each pair's peak, which is remembered for 4 to 5 s. The manual and the changelog say so.

| Check | Change | Verdict |
|---|---|---|
| `test_a_drain_is_watched_for_as_long_as_it_takes` | The drain ends at 16 to 17 s, not 12 to 13 | As strict. The window is as narrow, and it is exactly the traffic's end plus that memory. It also fails if the peak is forgotten early |
| `DrainBesideSteps` | A drain that waits for traffic to end has 8 s, not 3, and the steps last as much longer | Looser in time, with good reason. The slack after the drain may end was 2 s, and is 2 to 3. Steps must still remain. The drain that gets another circuit keeps its 3 s |
| `waiting_steps_test.cpp`, `withheld_steps_test.cpp` | Waits for traffic to end grew by the same 5 s | Looser in time, with the same reason. Where a test expects nothing to happen, the longer wait is needed to keep it as strict |

### Reservations on a drained part

A tester's checker had found jobs on a drained part in two runs of six. It forbids that from the moment at which a drain commits, but the manual lets a drain wait for the job's move.
Seven new records of 60 to 110 s, on its two duplex fabrics and four of them with faults, were also judged against drains that had been answered as done.

| | Reads | Of those, on the part |
|---|---|---|
| The checker's own rule | About 2,500 lists of jobs | 48, in two records without faults |
| The committed wiring, after the drain was done | 486 | 0 |
| Lists of jobs, after the drain was done | 339 | 3 |

**Verdict: the check is outdated.** 45 of the 48 were under five drains that had not been called safe, and said why they waited.

The other three are one job, which was granted circuits on a spine a moment before a forced drain of it. Those never lit, so the drain rightly ended. The list went on naming that spine for about half a second, and counted the circuits there as dark.
No traffic was affected, and no promise is broken. But a check that is held to safe drains must allow a listed circuit that is dark.

## A fourth reading

A model that wrote none of these changes read the fixes of bugs 3164, 3166, 3295 and 3309 against `a6789b72`. It ran `17e462fb` as a user would. It then wrote the fix of bug 4261, which nobody else has read.

### The narrower promise 4

| Question | Verdict |
|---|---|
| Is the proof right? | Yes. A cut-off majority cannot tell a dead rest from one that was forced. It shows that an operator's word is needed. The narrowing follows only from the further choice to accept the weaker word with exactly half of the switches, which the journal gives reasons for |
| Does the code follow `spec/given_up.pml`? | The leader's side does. The command's side did not: it had two ways to skip the count that the model always makes, and the model moved no switch before the command |
| Could a confirmed request still be lost? | **Yes, in three ways,** each shown live and now fixed: [bug 4261](bugs/4261-a-resume-counted-the-wrong-switches.md). What is left is listed there and in bug 3166. So no promise should say, without those exceptions, that replicas which were given up confirm nothing |
| Is an ordinary cluster stuck where it was not? | Only with exactly half of the switches down, as below. `status` then names both remedies, and both worked |

These ran with three replicas and exactly half of the switches down. Fabrics of 2 and of 16 gave the same results. The voters were changed by `replica add` and `remove`, not by a leader's own call for a spare.

| After | Requests |
|---|---|
| A first start (run with 2 switches only) | Taken |
| A rolling restart, with the first voters or later ones | Taken |
| A restart of all the first voters together | Taken |
| A restart of two voters in turn, with the third down | Taken |
| A restart of two voters together, with the third down | Refused until one more switch has answered once, or the third is back |
| A restart of all voters together, once they have ever changed | Refused. `force-resume` with no numbers ends that, and starts no generation |

The last row lasts for the life of the log. So where the promise says that the return of all the first voters is enough, it must add that the voters have never changed.

### Changed tests

| Check | Change | Verdict |
|---|---|---|
| `test_rival_resumes` | The resume with no switch gives `--destroyed` | As strict. The word is untrue there, so the rivals arise as before, and no assertion changed |
| `test_every_process_refuses_a_revoked_operator...` | Waits for the name to follow the listed ones in the keyring | As strict. It is only a wait, and the refusal after the restart is still asserted. It does depend on the order of the file's fields |
| `ReissuedName.StaysRevokedThoughThatLogIsLostToo` | Passes now, and hands the replicas the keyring | Stricter in what it asserts. It assumes that the keyring is passed on, which the new case in `test_backups.py` covers with real processes |
| `RolledBack.ThoseGivenUpServeNothing...` | No longer an expected failure | Stricter |
| `damage_test.cpp`, `test_upgrade_from_0_7_and_0_8.py` | The next unknown version, and a second release | As strict, and wider |
| `RestsLapseWhenEveryReplicaFreezes`, `...LosesTheSwitch` | `stuck_after` in place of `quiet_after` | Stricter. The first has the steps and limit of the expected failure that was removed |
| `TrialOfARotor.EndsWithoutAMajority` | No drop from 1 s to 8 s, not from 7 to 8. Waits 2 s more at the end | Stricter during the outage. Looser after it, with good reason: the trial is made again, and a failed trial drops a little |
| `prepare_check.cpp` | The shorter limit, and renewals | Stricter. As before, it lets a repeated rest return after a lapse. The model and `ATrialThatWasBrokenBeginsAgain` cover that |

The tighter lapse has a cost that no test shows an operator: [bug 4262](bugs/4262-short-stalls-keep-a-drain-waiting.md).

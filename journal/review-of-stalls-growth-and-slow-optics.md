# Review of the tests and promises after stalls, growth and slow optics

A model that wrote none of the changes since d5870680 read those to `tests`, `spec`, `scripts/checks` and `bench/search`. It ran only single tests and small rehearsals, with a build of 6db88276, on a machine with a load of 70 to 110.
It ran no model in Spin, no fault seeds and no sanitized build.

## Tests that changed

| Test | Verdict | Why |
|---|---|---|
| The five tests of `test_stalls.py` | **Deleted by accident**, and now back | [Bug 4941](bugs/4941-a-new-file-of-tests-replaced-an-old-one.md). All 35 cases pass unchanged |
| `bench/search/fixed_wiring.py` | **Weaker, and flattered the policy**; mended | [Bug 4942](bugs/4942-the-fixed-wiring-started-dark-beside-a-lit-policy.md). The mend gives one test of `test_search.py` quick optics, which nobody else has checked |
| `GatewayTest.BeatsShareOneFrame…` | As strict | The exact counts are in virtual time, with one more for the shared frame. The test on sockets keeps the sender's name and the switch that is left out |
| `Fillers.YieldAtOnce…` | Weaker, justified | Its need fell from five ports of eight to four, since five now move in two waves by design. Two new tests fix the first wave's size, and that all ports yield where other paths bridge the dark time |
| `test_planner_cost.py`, for a need | As strict | Unchanged, but for `fillers`, which fell from 30,800 to 29,600 |
| The same, for a unit | Slightly weaker, justified | Divided by the new charges. Beyond that, `drift` and `squeeze` gained 5 to 6%, and `fillers` 10%. No slower need can hide behind that, only work that rehearsals do not charge. `shift` was halved, as it mixes two charges |
| `test_the_time_series_shows_no_drops_before_their_cause[paused]` | Stricter | No drop for 1,000 ms in place of 250, and the first still within 60 ms of its cause. The other cases keep their trace |
| `test_no_edit_is_advised…` | As strict | More demand-aware spines are now a growth, so it asks for more static and rotor spines |
| The trial of overload (d36e9292), both `overload_test.cpp`, `test_squeeze.py` | As strict | The step was divided by the three that a unit of the board now costs. The placer's units cost half as much there as before. No seed was run with the step left undivided |
| `test_the_engines_agree_on_a_shape`, `drift` beside a packet network at load 1 | Weaker, justified | See below |
| `busy_switch_test.cpp`, `equipment_test.cpp`, `test_finding_faults.py`, `test_notices.py` | Same assertions, narrower ground | They turn relays off, so none covers the default on slow optics any more. See below |
| `test_hosts_that_are_short_of_processor_time…`, `one_outcome_test.cpp`, `row_changes_test.cpp`, `test_many_boxes.py`, `test_rolling_upgrade.py` | Stricter | An expected failure must now pass, and the others assert more |
| `restore_trial.cpp`, the mutant for a dead spine | As strict | Moved or renamed only |
| `forced.pml`, `device.pml` | As strict | The old cases of the first have `FIRST` equal to `SWITCHES`. In the second a lease may end at any step, so every old run remains. Growth is checked only with no elections, two writes and no lost disk |

### The engines' rare drops

The old case would fail now: the engines' drops differ by 16%, where 10% are allowed. Its successor adds up three traces. Drops in millionths of the bytes, as full / fast:

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | All |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 934 / 909 | 825 / 840 | 764 / 806 | 717 / 705 | 678 / 622 | 644 / 714 | 729 / 691 | 797 / 922 | 822 / 820 | +1.7% |
| Now | 875 / 1,012 | 827 / 804 | 751 / 806 | 751 / 772 | 731 / 633 | 630 / 749 | 772 / 668 | 863 / 958 | 910 / 923 | +3.0% |

The gaps have both signs, and the earlier program missed on two of nine seeds too, against five now. So the old case passed by its seed, and no bias has come in.

### Notices on slow optics

No test has notices, slow optics and relays together. One rehearsal shows a cost there: `trace generate training --tors 32 --seconds 6 --seed 1` with its notices, optics of 50 ms, and the fast engine.

| | Missed share | Needs never met | Dropped |
|---|---|---|---|
| Before | 19% | 241 | None |
| Now | 35% | 3,890 | None |

That may be the intended price of keeping ports lit. But the manual says only that announced traffic does not wait to prove itself, and it was not traced.

## Tests that could fail by chance

No clear race was found.

| Tests | What was looked at |
|---|---|
| `ADrainIsJudgedWhileDemandMoves`, `BeatsPassBothWays…`, `ADozingLoop…` | Each passed 60 of 60 under `find_races.py`. The first gives demand just before it sleeps, which is safe only because 512 rows are a burst, and a burst wakes the planner by itself |
| `test_growth.py`, `test_cluster_grow.py` | No sleeps, and each state follows a command that waits for it. Three of their tests passed three times each. A growth on one machine needs every process to answer within 5 s |
| The kills by `strace` | They need ptrace, and count calls of `rmdir`, which arm64 does not have. Neither varies from run to run |
| Ports | A killed growth leaves its new ports unreserved for a moment, and one test's addresses depend on little of its process id. Both matter only where jobs cannot have networks of their own |
| `test_a_reload_before_the_program_has_been_loaded…` | It cannot fail by chance. It could pass by chance without its fix, as the supervisor is woken before the reload is known to have looked |
| Tests with devices | Load could make fillers appear only if most switches found their devices slow, each for several moves in a row |

## Promises

None of the five is broken by these changes. These sentences of `docs/promises.md` were outdated or missing.
The first and sixth were rewritten during the review. The new first is true. The new sixth says that an added switch counts "only once more than half of those before it accept", which the fifth row corrects.

| Where | Finding | Wording |
|---|---|---|
| "At twice its limit, a leader lights under half…" | No longer true in general. It still holds where a ration does not help. A bound of 84 ms would hold only for a dark time of 10 ms | Past its limit, a leader passes over brief pairs, and reports of a lasting one may wait about seven dark times (84 ms by default). That helps only where most pairs are brief, and not while an operator's change waits |
| 3: "Bytes sent into it until then are lost, and counted, unless the process was only paused" | It lacks the bound. Rehearsed, a host that paused for 900 ms lost nothing, and one that paused for 1,200 ms lost bytes as `tor_down`. Bytes for a silent host are also sent on after `quiet_after_ms` | Bytes sent into it are lost, and counted, unless the process was only paused for less than `lease_ms`. Until then, bytes for a silent host are still sent to it, and buffers may overflow |
| 3: "and so is a gateway for emulated traffic, if the cluster has any" | "Any" can be read as traffic. With four gateways or more, only the second half carry frames | If the cluster has gateways, one of those that carry emulated frames is running too |
| 3: "It takes `quiet_after_ms`…" | A host that loses all the gateways that it keeps connected tries the others one at a time, which can take longer | Add: It takes longer if a host must search for another gateway |
| 4: "A switch that has lost its data folder counts only once…" | Growth is missing. An added switch does not always need more than half of those before it: half of all, or `force-resume`, do too. So the link should stand for the rule | A switch that has lost its data folder, or that a growth has added, counts only once something vouches for it. One that has gone back to a fabric file with fewer spines does not count |
| 2, after upgrades | Growth is missing. It keeps the committed wiring, but no circuit is in use throughout | A growth loses nothing that was committed, even if it is interrupted, and can be repeated. All processes restart together, so circuits carry nothing for a few seconds |
| 1: "Nobody edits or restores the files in `/dev/shm/heliostat-UID`… Deleting them is safe" | True, but the replicas' notes are there too, and deleting those can stop service as a reboot does | Deleting them is safe, but the processes then start as after a reboot |
| 1: "Nor can it while the other spine's agent is unheard, if that spine is drained or the leader is new" | "The other spine" has not been introduced | Nor can it if the agent of the other spine with that device is unheard, and either that spine is drained or the leader is new |

The margin of a lease is a thirty-second, which covers two clocks that are each 1% off. The assumptions about devices and Linux ToRs agree with their pages; their drivers were not read again.
Elections need no sentence, since the order of turns only delays a candidate. Rations touch none of the five: they hold back reports, and are lifted before a change takes a circuit in use.

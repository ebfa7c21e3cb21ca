# Review of the queue of checks, and of the tests that changed with it

A model that wrote none of these changes compared each with its form in `a6789b72`. It read them, and listed the jobs with `scripts/test all --list`. It did not run the queue.

**Verdict.** No check was dropped from CI. Each changed test is as strict as before, or stricter, with two exceptions that are marked *weaker*. The last section says how to make them good.

## The queue against the old scripts

| Before | Now | Verdict |
|---|---|---|
| Every unit test, by one `ctest` | A job for each folder with a `CMakeLists.txt`, which fails if it finds no test | The same. No test is declared elsewhere |
| Every end-to-end file | One job for each, or two that split it by `-m live` and `-m 'not live'` | The same. Only the live half may be empty |
| The address sanitizer: every unit test, and four tests of the program | The same | The same. It no longer compiles `bench/`, which it never ran |
| The thread sanitizer: all but six folders, those folders' tests with `Threads` in the name, and four tests of the program | The same. A search of the sources chooses among the six | The same today: both such tests are in `tests/sim`. The search would miss a `TYPED_TEST`, or a name that comes only from an instantiation |
| 5,000 fault seeds, the models, the debug build and both labs | The same commands and numbers | The same. The debug check compares with the program that was just built |
| Lint, which stopped at its first finding | Every tool runs, and each sets the status | Stricter |
| Each mutant in the simulation, and some live too | The same, in two jobs. A remembered seed goes first | The same. That seed must still fail the mutant's own check, and pass without the mutant |
| A failure ended its part of the run | Every job runs. A failed build is a failure, even if its dependants pass on an older program | As strict |
| No limit on a live file | Twenty minutes, and then a failure | Stricter |
| 8 cores for each live file | 2, or 4 for unit tests. The recorded histories and sanitized runs keep 8 | Harder on timing. No test is skipped for want of cores, and the recorder's quick looks at devices, which need 8, still get them. Fewer processes truly run at once, so a race may show less often |

## Tests

| Change | Verdict |
|---|---|
| Forgeries use stored histories, and must add violations | Stricter as a test of the checker. **Weaker** as a test of the recorder: see below |
| The live histories assert more cases, and `drivers` plays `switch_agent_restart` | Stricter |
| `majority` and `device_reboot_without_majority` wait for their cases | As strict. The faults last longer, and no limit of a check has changed |
| `shell()` in `linux_driver_test.cpp` awaits the kernel's link state | As strict. No assertion has changed, and the wait is for the test's own set-up |
| Two tests in `test_trial_with_agent.py` await the bystander | Stricter, since the bystander is now sure to take part. The first wait is for the absence of some words, so it would end at once if they changed |
| `test_rotated_addresses_take_no_needed_switch_out` watches for 10 s | Stricter. Once its bug is fixed, the circuit must stay lit throughout |
| `test_deposed_agent.py` awaits the loss of contact | Stricter, since it now proves its premise. The old sleep asserted nothing |
| `test_devices_that_share_a_process_fail_alone_and_hold_up_no_other_fault` replaces the test of a device that is slow to end | As strict for the new design, which has no process for each device. It checks four devices, where the old one checked one, and cannot be skipped |
| `test_gnmi.py` lists one port for two ToRs, in place of `a` = `b` | Right, since `a` = `b` is now valid. **Weaker** in that the repeated port is now an `a`. No test repeats only a `b`, and that is the side with the new exception |
| `test_install.py` expects libnghttp2 and no module | As strict. It still forbids libgrpc |
| The fixture of `gnmi_device_test.cpp` has a loop | As strict. No assertion has changed |

## What should be made good

1. No live test asserts that a recording exercises any check of reservations. Five of them are untimed, and are judged live: `reservations_kept`, `reserved_circuits_stay`, `reservations_whole`, `reservations_only_granted` and `dry_runs_drain_nothing`.
   If the recorder stopped getting reservations, or renamed a field, they would pass on no cases. The old forgeries would have failed. The recorder should wait for one reservation that is granted, and `test_bad_links_and_spares_break_no_promise` should then assert cases.
2. Add a case to `test_gnmi.py` in which two ToRs share only their `b`.

[Bug 4242](bugs/4242-a-fresh-history-lacked-the-forged-case.md) admits the first.

## Changes made so that CI would pass

A model that wrote none of these read them, from `046ca2e4` to `a39674ff`, beside the logs of the runs that had failed. It ran nothing.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_replayed_times.py`: the full engine must replay exactly | Yes. It required a failure that no longer came | **Stricter.** But nobody traced why it passes, and the cause of bug 3109 remains. So an unrelated change of messages may fail it, and the README's row, which now names only the fast engine, rests on 130 seeds of one shape |
| `test_true_figures.py`: a paused host's first drop is 250 ms later | Yes. Since bug 4003, what waits for a paused host is delivered, so a drop at 300 ms would be an error | **As strict.** The window is still 60 ms, and the new lower bound guards that fix. The first drop is at 580 ms of a trace of 600, so a longer trace would make a late drop easier to tell from none. No case here now checks the date of bytes that are written off after a lease or more |
| `test_fast_engine.py`: six starts for a mix that misses, and 19 of 20 | Brittle, more than wrong. Two microseconds moved a seed past its margin, but the engines did disagree on that input | **Weaker for single runs, and stricter for bias.** See below |
| `test_docs.py`: eight cores | No. It showed that the examples of the README, `cluster.md` and `buying.md` fail on two cores | **Weaker.** See below |
| `scripts/lint`: units of 20 files | No, only slow | **Slightly weaker.** Every file is still read, with the same checks. A check that follows calls sees fewer bodies. A clash of private names between two units of a test folder is now found by nothing, until a new file moves them into one. The debug build still has whole folders of `src/` |
| `plan.py`: sanitized units of 20 files | No, only slow | **As strict.** The same tests run under the same sanitizers. Those builds also lost their `nice`, and so compete with tests whose commands have a time limit. That can fail a good test, but not pass a bad one |

### The engines' agreement

The old test allowed three mixes to miss at one start. The new one allows all twenty to, if their means over six starts agree. It so no longer bounds the error of one run, which is what a user gets.
It also looks again only at misses, so a mix that agreed by luck keeps its pass. In return, it allows one lasting bias where the old one allowed three. The method is the manual's own, and older than the failure.

The evidence in [fast-engine.md](fast-engine.md) has two gaps. It is for eight starts, and the test uses six. And it covers three of the four seeds that missed: seed 1016, whose flows' p50 is 10% off, is not mentioned. If that one still misses, the test has no slack.

To make it good, give `--every-shift`, and also bound the gap of each single start, say at three margins.

### The manual's examples

`CONTRIBUTING.md` says that tests pass on two cores. On a machine with two, this file gets two whatever its mark, and fails. The mark only keeps CI from showing that.
Two of the examples ended with an incomplete record, as a feed stopped for 0.7 to 0.8 s, and said that they had too few cores. The third recorded no rows, three seconds into a replay.
The old queue did give this file eight cores, so it is no weaker than at `a6789b72`. Either the examples should be small enough for two, or the manual should say what they need.

### A failure that no change answered

`test_a_wait_that_hardly_runs_still_times_out` failed in the same run as the examples. Neither it nor the command had changed by `a39674ff`. See [bug 4323](bugs/4323-a-wait-asks-everyone-after-its-timeout.md).

# Repeating the live tests

## The problem

The live end-to-end tests had each passed about ten times. But the only one that had been [repeated in bulk](merging-eight-changes-at-once.md#the-third-time) failed one run in twelve, and CI runs about a thousand of them.

## The method

`scripts/checks/repeat_live.py` runs copies of a test side by side, each on its own loopback network, with the queue that `scripts/test` uses.
There were ten cores for it, on a machine at a load of 50 to 200. I had expected five jobs on each pair of cores to leave them half idle, as the queue reports a fifth of that use.
But that figure leaves out every cluster that `up` started. The cores were full, and the tests took up to three times as long as in CI.

That was kept, since slowness widens a race's window: a test that had passed ten times failed three runs of four. The price is that each failure must be told from plain starvation.

| Program | Tests | Jobs on a core | Runs of a file or test | Failed |
|---|---|---|---|---|
| `24750c4a` | 37 files that are new or changed since 0.8.0 | 5 | 121 | 6: the first two rows below |
| With the first fixes | The 69 other files of two cores | 4 | 207 | The viewer's burst once. One more run lost its program, which I had deleted |
| The same | Signs of life; the mended tests and four new ones | 3 | 6; 36 | None |
| `8ed7de51` | Seven files of histories, and the manual | 1 | 8 | None |
| `196fc019` | Nearly all files of two cores | 4 | 147 | 4: the burst twice, the revocations, and dense notices |
| `96d25dab` | Histories with gateways, links and maintenance | 2 | 9 | None |
| `bbe540c0` | 106 files of two cores | 4 | 106 | 1: the revocations, in two tests |
| `fdfb9aac` | Two new tests of growth | 2 | 32 | None |

Not repeated: `test_install.py`, the lab, the live mutants, and anything under a sanitizer. No run was on an idle machine.
So most files have had five to seven more runs, which would miss a failure of one in twelve more often than not.

## What failed

| Test | How often | Cause | Remedy |
|---|---|---|---|
| `test_a_call_that_has_ended_is_not_reset` | 3 of 4 | The test. Each second the agent reads the state by a subscription, which it must reset. The test failed if one fell among its four pins, as can happen at any load | It judges the calls that the agent has finished sending, which are all but subscriptions |
| `test_a_wait_that_hardly_runs_still_times_out` | 3 of 3 | The test. It gave a command 30 turns of 10 ms by the clock, in which that might never get a core | A turn goes on while the command waits for a core and has not had its 10 ms. It then took 7 to 9 turns in eight runs, against 15 to 25 beside them |
| `test_a_password_that_is_refused_slowly_stops_no_circuit` | Once, earlier | The product, found by reading: [5141](bugs/5141-one-late-knock-stopped-circuits.md) | Fixed |
| `test_crowded_start.py` | Near its limit | The product: [4963](bugs/4963-a-dial-opens-up-to-eight-sockets.md) | Fixed |
| `test_dense_notices_do_not_idle_the_planner` | Always, at 0.79 against 0.8 | A change to the planner. The test is a rehearsal in a file that counts as live, so offline passes leave it out, [as before](merging-eight-changes-at-once.md#the-third-time) | A later change brought it to 0.82 |
| A thousand revocations, in `test_credential_recovery.py` | 3 of about 15 | Starvation, with little room even in CI. See below | The file gets eight cores |
| `test_a_viewers_burst_within_the_limits_is_served` | 3 of 6 on full cores, and 3 of 60 with one job on each pair | Starvation. The burst usually takes 0.3 to 0.6 s. It failed only among runs of over a second, in which the leader changed or answered nobody | The file gets four cores |

## Two tests that fill their cores

A command is refused if it has heard no leader in 700 ms, and promise 4 leaves no room to raise that. Eight clients that rotate credentials at once keep two cores full by themselves.

| Cores | All 1,048 commands, s | Median of the last third, ms | Slowest, ms | Runs |
|---|---|---|---|---|
| 2 | 38 to 46 | 350 to 390 | 550 to 750 | 10 |
| 8 | 16 and 17 | 150 | 250 and 270 | 2 |

Those times are of whole commands, of which finding the leader is a part. Commands grow slower by half as the keyring grows, and all three refusals came after 700 revocations.
Fewer clients would have done as well, but that is a lighter load. So the workloads and limits are as they were, and the files get more cores where a machine has them. **On two slow cores both can still fail.**
With four cores, the burst passed 80 runs of 80, at a load of about 115.

## Read, and left alone

The strict expected failures of live tests in `test_revocation.py`, `test_reservations.py`, `test_machines.py`, `test_trial_with_agent.py` and `test_restart_of_needed_switches.py` failed as expected in every run.
Two tests of stored clusters hold a time in January 2028, and both allow for its having passed. No test was run under another date.

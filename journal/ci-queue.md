# One queue for every check

## The problem

`.ci/run` took about 50 minutes on 32 cores with a cold compiler cache, and three of five runs failed by chance.
[The earlier design](ci-cost.md) had five lanes. Reading its scripts showed three faults:

- One lane ran the ordinary build, the rehearsals, 5,000 seeds, 70 mutants and the debug build in series, while the others had ended.
- Each live file got eight cores, so four ran at a time. Most use a fraction of one core, and 25 files in that queue use no clock at all.
- A lane stopped at its first failure, and no live test ran after one. So each run of 50 minutes could show one fault.

The chance failures are in [4241](bugs/4241-a-test-raced-the-kernels-link-state.md), [4242](bugs/4242-a-fresh-history-lacked-the-forged-case.md) and [3317](bugs/3317-a-crowded-start-is-sometimes-late.md).

## The design

`scripts/checks` cuts the checks into about 280 jobs. Those without a clock start longest first, with two processes for each core. Live jobs follow, each on cores of its own, the widest first.
The disk is synced between the two. A job runs once, and a failure stops nothing. Even a failed build lets its tests run, if it made the program.

| Option | Evidence | Outcome |
|---|---|---|
| Two cores for a live file | 91 files ran on two cores each, which compilers shared at a load of 60 to 140. All passed. They took 4,980 s together, and 1,810 processor seconds | Chosen as the default |
| Fewer than eight for the histories | Not tried. `test_history_extras.py` used 472 processor seconds in 76 s, and the recorder looks less often on fewer cores | Rejected |
| A mark on every live file | A file that lacked it would run beside the compilers | Rejected. A file says that it is offline, and is live otherwise |
| One pool of tokens for every compiler and test | Ninja 1.11 takes part in no job server | Rejected. Jobs have fixed widths, and the cores are booked twice |
| One `ctest` for each build | It starts its slow tests in the order of their names, and two in one folder share their files | Rejected. Each folder of tests is a job |
| Live jobs beside the compilers | Not tried. They would share the disk | Rejected, as before |

## Compiling

The ordinary build is the largest job: about 1,000 files at 9 s each. All figures are processor seconds on a machine at a load of about 100, which makes them uncertain by a tenth or more.

| Source | As it is | Syntax only | With a precompiled header |
|---|---|---|---|
| `src/protocol/report_routes.cpp` | 8.8 | 7.6 | 7.9 |
| `src/control/controller/requests/backup.cpp` | 13.6 | 9.9 | 11.8 |
| `tests/live/revocation_proof_test.cpp` | 9.3 | 9.7 | 11.3 |
| `tests/results/experiment_runner_test.cpp` | 31.8 | 16.1 | 31.0 |
| Together | 63.5 | 43.3 | 62.0 |

The header held the standard library, fmt, Boost's containers, nlohmann-json and gMock. The sample was meant to have 16 files, and was cut short for lack of processor time.

| Option | Evidence | Outcome |
|---|---|---|
| A precompiled header of the libraries | It saves 2% here, and saved 16% in the earlier trial. It would hide missing includes | Rejected |
| Unity batches, and a pass over each file for `-Wshadow` and its includes | That pass alone costs 68% of the build, and nothing would then test the program as users build it | Rejected |
| Letting g++ keep 1 GiB before it collects garbage | 7.7 to 5.7 s, 11.5 to 10.0 and 11.1 to 10.9, run in pairs. Each took 110 to 170 MiB more | Chosen, for the builds that `scripts/test` configures |
| Sanitized builds of only what runs | The thread sanitizer no longer builds five folders of tests that it never ran, and neither builds the benchmarks. Not timed | Chosen |

**What stands in the way.** I had expected the libraries' headers to be the cost. But by `-ftime-report`, instantiating templates is half of each compilation, and generating code only 3 to 13%.
A file that only includes `fabric/fabric.h` takes 2.6 s, one with `protocol/message.h` 5.9 s, and one with `protocol/node.h` 9.2 s.
The likely cause is the variant of all messages, whose moves and destructor the inline `Outbox::send` instantiates in every file. Defining those once, out of line, is what to try next.

## The fuzz targets

Under the sanitizers a target took up to 250 s. A profile put 42% of three text targets' time in `LineReader::refill`.
Its vector has an allocator that leaves bytes uninitialised, and so moves them one by one when it grows. The second read of any small file made it grow, and moved 256 KiB that held nothing.

| That growth, by itself | Before | After |
|---|---|---|
| Optimised | 0.28 ms | 0.02 ms |
| Address sanitizer | 1.6 ms | 0.8 ms |
| Thread sanitizer | 12 ms | 0.5 ms |

The optimised fuzz targets went from 23 s of user time to 7, with the same rounds. They were not timed again under the sanitizers.

## Mutants

Each tries the seed that last caught it, from `last_seeds.json`, before it searches from seed 1. A change to the product can make that seed useless, which costs one run.
Their four live runs moved to the live jobs: they had run beside compilers.

## The whole, timed

The estimate was 16 minutes without clocks, and 8 with them. It was wrong: the checks without clocks cost about 47,000 processor seconds from a cold cache, which is 25 minutes of 32 cores by itself.
A cold run was stopped after 37 minutes, on a shared machine, with those checks unfinished. With the ordinary build cached, they took 22 minutes at `43b49d43`.

| Job | Processor seconds | Seconds |
|---|---|---|
| The ordinary build, cold | 13,100 | 809 |
| Lint | 9,500 | 1,258 |
| The address sanitizer's build, in units of 20 files; of whole folders | 5,800; 8,200 | 518; 1,911 |
| Its simulation tests | 4,300 | 636 |
| 5,000 seeds | 3,100 | 337 |
| Mutants | 2,500 | 297 |
| The thread sanitizer's build | 1,900 | 180 |
| The debug check | 1,300 | 1,001 |

For the last three of those 22 minutes, the machine waited for one or two processes. One unit of `src/experiment/fast` takes clang-tidy about ten minutes, even with 20 files. The debug check's link is one thread for most of its time.
The compiler cache did not serve the sanitized builds in a new folder, probably because a unit names its sources by their whole paths.
[Compiling](compile-time.md) and [the idle time](ci-overlap.md) were taken up next.

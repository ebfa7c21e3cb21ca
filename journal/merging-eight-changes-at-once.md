# What broke when eight changes met

Eight parts changed at once on one machine of 32 cores: the transport, the collectors, the planner, gRPC, the leader's core, forced resumes, the link model and the checks.
The machine's load stayed near 100, so each author ran only the tests near the change. This is what the whole CI then found, at `046ca2e4` and after.

| Failure | Cause | What was done |
|---|---|---|
| Two files did not compile | A shadowed name and a missing include. The authors built in unity batches, which hide both | Mended. A syntax-only pass over the changed files found them in five minutes |
| Fault seed 3951 | An old bug, which new timing reached | [4182](bugs/4182-a-forced-change-takes-the-fibre-of-another.md) is fixed |
| An expected failure passed | Shared heartbeats, probably | [3109](bugs/3109-some-circuits-replay-microseconds-off.md) must now pass in the full engine |
| A paused host's drops came 250 ms later | Silence no longer writes bytes off | The test expects them then |
| The engines agreed on 16 mixes of 20, not 17 | A shift of 2 µs | [The test](fast-engine.md#the-test-of-agreement-counted-luck) now averages six starts. A reviewer found that weaker for single runs, and stricter for bias |
| Pacing at 1,000 machines | Gateways were divided | 4101 is fixed |
| A starved `cluster wait` printed nothing | A second survey after its timeout | 4323 is fixed |
| Three pages of the manual failed on two cores | Clusters of 75 processes, at a load of 170 | The file has eight cores, as before. It was not tried on two quiet ones |

Most of those tests were far from the change that broke them. So the nearby tests are a poor guide for a change to timing or to the transport.

## Wrong guesses

- **That 4323 was load.** It failed beside three failures that were, and its job had used 4 s of processor in 74. On quiet cores it failed in two runs of three. A live failure needs one quiet run before it is put down to load.
- **That smaller units were a safe change.** Batches of 20 files made g++ 12 inline differently under the thread sanitizer, and warn falsely of a use after free. That cost a run of CI.
- **That the disk was large enough.** Twelve build folders and three of CI's filled 80 GB. A fault seed then failed with "bad access to std::expected", which was only a file that could not be written.

## Sharing the processors

| Tried | Result |
|---|---|
| Unity batches of ten, for work in progress | Everything builds in 3,900 processor seconds, against 13,100 file by file at a similar load |
| Set moments at which the machine is cleared for timings | The one that was held idled it for six minutes, while long tests drained, and was still noisy. The others were given up for a second machine |
| clang-tidy before each merge | It seldom finished. `performance-unnecessary-value-param` searches the whole unit for each parameter, so `control/controller` as one unit took over ten minutes. Lint now reads 20 files at a time |

## The second time

For the next eight changes, the offline tests ran on the merged code three times while the work went on, and most live files once. One pass of the offline tests took under six minutes of eight cores.

| Failure | Cause | Found by |
|---|---|---|
| Seeds 360 and 1080 | The simulated operator named a spine's only device as no real client does | 1,460 seeds. The author's 150 could not reach them |
| `test_stalls.py` found no need that met a stalled collector | Urgent demand now takes two collectors, so none waits | The live files |
| The expected failure of 3312 passed | Small fabrics with only a packet network are now solved by running sums, so the trial saw drops | The offline files |

All three were faults of the tests, and each was mended within 20 minutes of being found. The first guess for the last was luck in timing, but the same result at seven moments of the drain ruled that out.

## The whole CI on the second eight

Two routes, the placer, the table of claims, classes, upgrades and the rest met with far less damage. Compiling had become twice as cheap, and each author ran the far tests that had failed the first time.
The first whole run took 28 minutes on a shared machine, with a nearly empty cache, and one job of 253 failed. Later runs found three more faults.

| Failure | Cause |
|---|---|
| `drift` took 7,136 instructions a need, against 7,100 | Three changes that each passed alone. [The planner was made cheaper](placer.md), and the limit stayed |
| A second clone did not compile | [4580](bugs/4580-a-cached-precompiled-header-broke-the-build.md) |
| The crowded start, which had passed in the first run | [3317](bugs/3317-a-crowded-start-is-sometimes-late.md). It needs an idle machine to show |
| A page linked to a file that is not installed | New figures were merged without the tests of the manual, which take 9 s without their examples |

One thing was left untraced. A model that tested the table of claims ran a recorded load on duplex links twice, and both times saw a job listed on a part that was being drained, against none of three runs before the change.
In the record that it read, the job had moved before the drain was `done`. The older program lists such a job briefly too, so that check may be too strict. [It was](table-of-claims.md#a-job-listed-on-a-drained-part).

## The third time

Growth, rations, slow optics, waves, the judge's thread and the wait for stalled processes met here. The whole CI ran four times, one of them cut short.

| Failure | Cause | Found by |
|---|---|---|
| Recursive halving lost a quarter of its circuits | Waves: bug 4761 | The offline tests, run once on the merged code |
| Five tests had vanished | A new file took an old one's name: [4941](bugs/4941-a-new-file-of-tests-replaced-an-old-one.md) | A model that read every changed test. No run could have shown it |
| Two helpers of one name | Units of 20 files put them together, and units of ten did not | The first whole run |
| Dense notices were seldom ready | [The honest charges](rehearsal-costs.md#dense-notices-were-flattered) | The first. Its file counts as live, so the offline passes had left it out |
| A slow refusal of a password stopped a circuit | Probably a load of 140 from other work. It passed in the later runs, and was not traced | The first |
| Seeds 2085 and 4999 | [4862](bugs/4862-a-host-that-was-catching-up-never-slept.md) and [4863](bugs/4863-a-trial-awaited-traffic-whose-peak-was-forgotten.md), both after one late fix that had run 150 seeds | The second |
| A rolling restart was refused | [4864](bugs/4864-a-restart-gave-up-within-its-own-waits.md), by chance | The third |

All 5,000 seeds take 100 s of 32 cores, so a late change to the data plane or the planner should get all of them.
A live test that has passed a few times can still fail one run in twelve. Running one test 24 times at once, each in a network of its own, showed that in 45 s. Only one end-to-end test has had that yet.

### Left open

The search, notices, `squeeze` and `helios` were taken up later: see [slow optics](slow-optics.md#where-relays-are-of-no-use), [the placer](placer.md#overloaded-squeeze-against-080) and [the charges](rehearsal-costs.md#what-helios-costs).

| What | Evidence |
|---|---|
| `bench/search` is worse | 5 of 40 seeds are behind `greedy`, against none before. Two came with slow optics, and one with the charges |
| Notices on slow optics | In one rehearsal, the missed share rose from 19% to 35% |
| Overloaded `squeeze` | The placer now stays out when the other paths are 90% full, and the manual's caveat was removed. Nobody measured the drops again |
| `capacity` for a day | It takes about a third more processor time than before these changes |
| A live overload with emulated traffic | It failed twice on a starved machine, and was not run on a quiet one |
| `helios` in rehearsal | It pays the tripled charge for planning, which was fitted to `adaptive` alone |
| Held steps | They seem to overfill the static links that remain: [4922](bugs/4922-held-steps-burst-into-a-stopped-switch.md) |

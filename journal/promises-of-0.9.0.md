# The check of the promises of 0.9.0

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got back under faults, and judged the records.
[The list for 0.7.0](promises-of-0.7.0.md#the-list) still stands. This page has what is new, what is narrower, and the counts. All runs shared 32 cores with builds, at load averages of 50 to 240.

**None of the five promises was broken.** One wrong answer was found, [bug 5121](bugs/5121-a-dry-run-under-a-ration-is-blocked.md). After its fix, three dry runs under a ration said `done`, as the drains then were.

## How it was checked

| Record | What it has |
|---|---|
| Histories | [tests/history](../tests/history/README.md), with a new episode of stalls of 100 to 400 ms |
| Lifecycles | [bench/lifecycle](../bench/README.md#upgrades-and-growth-under-faults), which is new. A supervised cluster goes from 0.8.0 to this release, to the next, back and forward, is finalized, and grows twice |
| Mixed requests | Fifteen clients make every kind of request at once for about a minute, and a model of the log must explain each read. An earlier model wrote that recorder, which is not in the repository. It was given hand-overs, repeated stalls, upgrades, runs of power cuts, JSON bodies and seven fabrics |
| Rehearsals | Waves, rations, the judge, slow optics and classes, each with a drain and a few faults, on one thread and on three |

## What is new on the list

| Promise | Where | Checked by | Verdict |
|---|---|---|---|
| An upgrade by `cluster restart` loses no request, nor does going back before `cluster finalize` | promises.md | Lifecycles; mixed requests with releases drawn at random for each process | Held |
| What 0.8.0 stored opens whole, and its request ids still act once | install.md | Both. Disks of 0.8.0 also came back later, as old disks | Held |
| A growth keeps all that was committed, also if it is interrupted, and can be repeated | promises.md | Lifecycles. A growth was also killed at each of its 8 renames, alone and with the whole cluster | Held |
| A request means the same in JSON as in the address or a CSV file | monitoring.md | 40% of the HTTP calls that can be JSON were, and repeats changed form | Held |
| A reserver stays within `--max-priority` and `--max-circuits` | reservations.md | Every list of jobs. Eight clients also raced with one token while the leader was hit | Held |
| A reservation's dry run changes nothing, and names the jobs that it would end | reservations.md | The same request, made straight afterwards | Held |
| No circuit uses a port that a rack's class lacks, and a job's circuits follow the slower rack's speed | configuration.md | Every read of the wiring and of jobs | Held |
| `--control-only` keeps the promises about requests, and claims nothing about traffic | scale.md | Mixed requests | Held |
| A gateway that stalls or dies ends no session and costs no byte | CHANGELOG.md | Two and four gateways, often hit beside a host or switch; `drops_have_cause` for stalls | Held for stalls. For deaths, only that bytes balance and no link was dark |
| Bytes sent into a process that pauses for less than a lease still arrive | promises.md | `drops_have_cause`, which now excuses no pause of under 0.5 s | Held. **0.8.0 fails it,** by 296 GB in one recording |
| A change of leader to the calmest replica loses nothing | architecture.md | The leader was stalled until it handed over. It or its successor was then hit at once, and came back with any disk | Held |
| Under a ration, requests keep their promises, and `record` has all the traffic | planning.md | Mixed requests and single trials, with a slowed planner and pairs of 12 ms | Held, once bug 5121 was fixed |
| On slow optics, a pin, schedule or job displaces the circuits that keep ports lit, and a drained part gets none | equipment.md | Moves of 50 ms, and of 200 ms on two stages of duplex devices | Held |
| The judge's thread moves nothing itself, and replay stays exact | planning.md | Mixed requests and rehearsals at 272 ToRs, with changes that wait. Nothing shows from outside that the thread ran | Held |
| Waves keep the five promises | [waves.md](waves.md) | Rehearsals of `shift` at 1.9 times its load. Nothing shows from outside whether a wave was held | Held |

**Not checked:**

- Any speed, including how soon a stalling leader hands over, and that the successor is the calmest.
- That `status` names a slow device, and new circuits avoid it.
- Linux ToRs, outside agents, and two-way ports.
- A growth with gateways, real devices or several machines. An upgrade to a real later release: `heliostat-next` differs only in its version.
- That an unforced drain or restart drops no traffic. These records' traffic overflows anyway.
- The OpenAPI file, alerts and the live page.

## What is narrower than in 0.8.0

| Promise | What is new | Does the changelog say so? |
|---|---|---|
| 1 | Nobody may edit or restore a switch agent's marks in `/dev/shm` | Yes, since this check |
| 1 | A wrong entry in devices.toml may go unnoticed | No, but 0.8.0 had the same gap, as bug 2415 |
| 3 | With four or more gateways, emulated traffic needs one of the half that carries frames | Yes |
| 3 | A death can go unnoticed for `quiet_after_ms` if the gateways between fail too, or longer during a search for another | No |
| 4 | Exactly half of the switches are not enough once every replica has restarted | Yes |
| 4 | A switch that a growth added counts only once something vouches for it | No, but such growth is new |
| 4 | A ToR, static or rotor part on trial returns after twice `quiet_after_ms` | No, but in 0.8.0 it dropped traffic, as bug 3295 |
| All | `--control-only` counts no dark links. promises.md said that every live run does, and is corrected | No, but the option is new |
| Overload | Hosts hold brief pairs back, and a removal then waits five seconds | Yes |
| Overload | A dry run counts those pairs as evenly spread, so it can find room that the real request does not | No |
| Hand-overs | A second one for stalls takes up to 3 s, and a third up to 12. The manual no longer says that a leader with bad links hands over only once | No |
| Slow optics | Short hot spots get no circuit. Announced traffic can get fewer | The first. The second is a known issue |
| Restarts | `cluster restart` waits up to 60 s for room, and for a lease after each switch | Yes |
| Growth | Circuits rest for "a few seconds", where it was "a second or two" | No |

## Do the new elections need a Spin model?

No. The consensus code gained one input from them, `stand_after`, which only sets when a replica starts its trial. `spec/restart.pml` lets any replica campaign at any time, so it has every order.
A hand-over is a step down and an invitation. The invitation only waives the voters' loyalty in the trial, and the model has no trials. The real vote, its comparison of logs and the rules for untrusted disks are the same as in any election.
A successor must be trusted, so a replica that has just lost its disk is not chosen, though it has lost no time. No lease or read rests on a leader's timing, as reads confirm a majority.
So wrong figures can cost only time. The models say nothing about that, and only simulated and recorded runs cover it.

## The counts

These are of `24750c4a` and later commits up to `c58a0b65`. They leave out runs that [the tools themselves spoilt](#what-failed-and-why).
The last set was 19 runs on `c58a0b65`, with fresh seeds, and all passed: eleven of mixed requests, two lifecycles, three histories, ten rehearsals as one, the killed growths and the race for a limit. Later changes are not covered.

| Record | Runs | Requests and notices | Reads and probes | Forgeries caught |
|---|---|---|---|---|
| Mixed requests | 37 | 14,598 | 53,522 | 589 of 589 |
| Lifecycles | 8 | 4,717 | 6,630 | 80 of 80 |
| Histories | 9 | 14,986 | 18,890 | All, on the stored records |
| Rehearsals | 25 | | | |

| Fault | Mixed requests | Lifecycles | Histories |
|---|---|---|---|
| Killed or stopped, and back with its disk | 449 | 59 | 45 |
| Back with an old disk; an empty one; a damaged one | 78; 89; 15 | 61; 17; 0 | 14; 13; 2 |
| Paused | 112 | 54 | 356 |
| Spells of repeated stalls | 655, with over 8,100 stalls | 35 | Among the pauses |
| Cut off, or the network split | 109 | 45 | 22 |
| Syncs that hang | 44 | | |
| Hand-overs for stalls | 76, among 589 terms | | |
| Upgrades from 0.8.0 and on to the next release; growths | 5; 0 | 8; 16 | |
| Restarts and growths interrupted | | 40 | |

| Promise | Cases in mixed requests | In lifecycles | In histories | Verdict |
|---|---|---|---|---|
| 1. No dark link | 1,818 | 1,419 | 176,314 | Held |
| 2. Epochs rise, and commits last | 120,113 | 177,309 | 298,905 | Held |
| 3. Every pair stays reachable | 2,737 | | 16,953 | Held |
| 4. Nothing is guessed | 144 | | 955 | Held |
| 5. Every byte is counted | 37 | 94 | 136 | Held |

Mixed requests had cases for 71 promises of the manual, and histories for 71 checks. The histories' timed checks were included.

## What failed, and why

| Record | What it showed | Cause |
|---|---|---|
| A history, `priorities_end_no_more` | A higher job ended two that seemed to fit beside it | The checker. No job takes a pinned circuit, even its own pair's, as in 0.8.0. The check now counts such a spine as taken. The manual did not say so |
| Mixed requests, slowed planner | A job seemed to lose a circuit | The checker. Of two reads that overlapped, the later showed the earlier epoch |
| Mixed requests, slow optics | A pin was still blocked at the end | The recorder had left planning paused, and a pin then waits for a fibre |
| Three of mixed requests | `history` had a request that nobody had made | The checker did not know two new texts |
| Five of mixed requests | The set-up or a forced resume did not go through | The recorder. It named no spares, slowed the planner too early, or did not repeat a request whose answer it had not kept |
| Two lifecycles | `cluster restart` kept waiting, so they were stopped | Rightly. Faults never left it five calm seconds, or the traffic did not fit. The recorder now has six faults a step, and forces the switches' restart |
| The second of those | Ten reads had a pin that had been removed | The three that were looked at were in its last second, when a new request was under way but not yet written down. That record was not kept |

One weakness is a matter of speed. With a planner 50 times too slow, a rehearsed drain of a demand-aware spine waited until the traffic ended, though that used a tenth of the fabric. 0.8.0 did the same with a planner three times slower still, which its lower charges make about equal.
A waiting change lifts the ration, so the leader is then as overloaded as it ever was.
Live, with a slowed planner, `cluster restart` of a switch found no room within the 15 s that it was given, in both of two runs. 0.8.0 took 7.6 s in one. The default is 60 s, which was not tried, and the cause was not traced.

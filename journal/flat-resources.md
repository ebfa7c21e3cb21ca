# Flat memory, disk and open files

## The problem

In long [recorded histories](../tests/history/README.md), a ToR host grew from 16 to 28 MiB in half an hour, and a replica once
had 99 open files late in a run against 72 early.

## Causes

| Growth | Cause | How that was shown | Fix |
|---|---|---|---|
| A host, steadily | Its event log was bounded only at 131,072 events, about 9 MiB, which 32 ToRs take most of an hour to fill | With only that changed, a host that nothing hits stayed at 16.6 MiB for 14 minutes | Keep a minute. Seconds with no event do not count, so a pause loses nothing that was unread |
| A replica's files, in spikes | API calls queued while it was paused. On waking it served them all at once, each with its own connections, though their clients had gone | The highest count, 59, came 0.6 s after a pause of 9 s | Close unread a connection whose client hung up in the queue |
| A host or switch, in steps | Buffers swollen by the backlog when a paused host wakes. Each connection keeps up to 2 MiB of them | Under heaptrack and constant faults, a host's heap rose from 2.7 to 5.9 MB at one step, and ended at 4.9 MB | None: it is bounded, and giving the memory back would cost time at every burst |

Making the whole event log at boot would also have been flat, at 9 MiB for each of a rehearsal's hosts. It was not tried.

## Runs

Each lasted 30 minutes, on a 32-core machine shared with builds. The figures are the peaks of the first and last third.

| | Before | After | After | After, and nothing killed |
|---|---|---|---|---|
| Commit | `382af83` | `245d33e` | `4fd3f61` | `245d33e` |
| Seed | 4101 | 4106 | 4108 | 4107 |
| Kills, pauses, isolations | 381, 180, 212 | 455, 207, 248 | 499, 215, 265 | 0, 396, 225 |
| Host, MiB | 22.2, 24.5 | 19.7, 22.9 | 21.2, 22.3 | 17.4, 17.5 |
| Switch, MiB | 17.4, 19.0 | 18.5, 19.7 | 19.2, 20.9 | 15.6, 15.6 |
| Replica, MiB | 26.8, 29.0 | 23.2, 24.7 | 22.4, 23.3 | 25.6, 26.6 |
| Replica, open files | 59, 48 | 72, 71 | 72, 72 | 73, 73 |
| Replica, KiB of disk | 55, 64 | 62, 70 | 67, 66 | 85, 92 |
| Slowest refusal | 0.73 s | 0.70 s | 0.46 s | 0.45 s |
| Checks broken | `switch_epochs_rise` | None | None | None |

The last run is of `freezes` and `paused_leader`, which never hit a host or switch. Two runs with only some of the fixes
were flat too, and broke `switch_epochs_rise` as the first did; `history-checking.md` has that bug. A replica now has
more files open at rest, as it keeps its API's connections.

## Wrong guesses

- **The old code would fail `resources_flat` again.** It passed, with a host that rose in nearly every interval. The check allows
  10% and 2 MiB, so the run that kills nothing is the better evidence.
- **The event log was all of a host's growth.** The steps showed only once it was gone. They follow the longest pause so
  far, so a run whose first third has no long pause of a host could still fail the check.

## An hour with nothing killed

A model that tested the core ran this on `c8d89285`, and [a later entry](last-timings.md#figures-that-left-the-manual) has the figures. It had 805,000 epochs and 83 terms. Open files stayed at 56 to 58 for a replica and 72 to 74 for a host.
The data folders stayed at 62 MiB from minute 40, and `nodes.log` reached 358 kB. Three times filled to 16 MiB in another cluster, it moved each time, and the nodes went on in the new one.

Replicas were not flat. In the last 20 minutes they grew by 2 to 17 MiB, and the history of circuits accounts for about 6. The rest came in steps, which are taken to be spells as leader.
heaptrack could not confirm that, as it saw only 2 MB of the heap, mostly OpenSSL's.
A second run, at 128 ToRs, filled the history. Its replicas had 109 to 129 MiB at minute 35, and 109 to 130 when it was stopped at minute 41.

## Past a full history

Two runs replayed eight shapes of traffic on fresh seeds, with pins and questions between them, and paused the leader after every third. The figures are the five replicas' MiB.

| Minutes | 10 | 20 | 30 | 38 to 40 | 50 | 66 |
|---|---|---|---|---|---|---|
| `98e33f46`, 128 ToRs, 1.6 million epochs and 129 terms: resident | 81 to 99 | 94 to 111 | 95 to 111 | 96 to 113 | 96 to 114 | 96 to 114 |
| About `91ef0df5`, 256 ToRs, 182 terms, with the C library's allocator: resident | 82 to 94 | 83 to 101 | 88 to 104 | 88 to 105 | | |
| The same: allocated, by `mallinfo2` | 59 to 68 | 60 to 72 | 61 to 68 | 61 to 75 | | |

What is allocated swings by several MiB from minute to minute, and is highest in the leader. Once the history is full it hardly rises, so the later steps are the allocator keeping its peaks. I changed nothing.
These runs could not show a leak of a few MiB an hour.

## On a crowded machine

A run of 38 minutes had 64 ToRs, 2,000 brief needs a second, a million epochs and 23 terms, at load averages of 50 to 250. From minute 8, the largest collector, switch and host stayed at 19, 23 and 56 to 57 MiB. `nodes.log` reached 17 kB.

**The replicas were not flat.** The largest had 96 MiB at minute 15, 107 at 25 and 129 at 38. Most of the last step came within one term. The two that never led ended at 98.
The cause was not traced. Buffers that keep the size of the longest stall are a guess.

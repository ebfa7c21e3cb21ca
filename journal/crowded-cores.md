# Keeping to a core that another program wants

## The problem

Keeping each process to its own core had taken `drift` from a p99 of 20.5 ms to 16.1. Then a run of `squeeze` left 566,000 needs
unmet while half of the machine was idle. Compilers were busy on the hosts' sixteen cores, and the hosts could not leave. Linux shares
a core between sessions before it does between processes, and a session's weight is split among all its 87 processes, so a host got
much less than half. Four busy loops in sessions of their own, free to run anywhere, were enough.

## Options

Live on the Zen 3, 4,096 ToRs, 2 s traces, p99 in ms. Runs in which the hypervisor took much time are left out.

| | `drift`, idle machine | `squeeze`, idle machine | `drift`, four busy loops | `squeeze`, four busy loops |
|---|---|---|---|---|
| Always keep to the core | 14.0 to 14.3 | 18.6 to 20.0 | 135, never, never | 170, never, never |
| Never keep to one | 14.2 to 15.5 | 21.7 to 24.1 | 15.0 to 20.3 | 25 to 48 |
| Leave after waiting 8 ms in 20, for 0.1 s or more | 13.5 to 15.5 | 19.1 to 20.7 | 15 to 36 | 38 to 77 |
| Leave after waiting 2.5 ms in 5, for 0.4 s or more | 13.8 to 14.7 | 20.7 to 24.9 | 16 to 30 | 26 to 29 |
| **Leave after waiting 6 ms in 10, for 0.4 s or more** | 14.0 to 14.6 (5 s traces) | 19.4 to 21.3, once 24.4 | 19 to 26 | 30 to 49 |

A thread reads its own waiting time from `/proc/thread-self/schedstat`, in its loop, so nothing more is woken. Each return that
finds the core still crowded makes the next absence four times as long. Watching from the parent process was not built, as nodes that
are started by hand have none. A replica's disk threads keep to five cores and do not watch.

## The wrong guess

The fourth row looked free on an idle machine, and was on the main branch for an hour. Counting departures showed about 240 in a run
of `squeeze`, against 75 for the last row: a burst keeps processes waiting for 2.5 ms by itself, and those that then roamed got in the others' way.
Beside it, in the same twelve runs, never leaving gave 19.0 to 22.7, and once 30.

## A session for each node

Roaming did not cure the cause: twelve busy loops still left up to 15,980 needs unmet. A node that roams onto a loop's core has a
small part of one session's weight, wherever it goes. Each node now starts its own session, and so weighs as much as a loop.

`squeeze` at 256 ToRs, 2 s, about 16,800 needs, kept to eight cores with three busy loops. Compilers were running too, at a load average of about 60.
The three programs took turns.

| | Needs unmet, seven runs | p50 ms |
|---|---|---|
| 0.3.0 | 2,252, 3,646, 2,822, 113, 24, 65, 3,194 | 34 to 116 |
| Today's code in one session | 4, 0, 5,912, 139, 4,061, 7,813, 21 | 29 to 201 |
| **A session each** | 0, 11, 0, 0, 0, 2, 2 | 22 to 26 |

With two loops on six cores, three runs of each did not separate the last two rows. Raising `stale_after_ms` to 300 did not remove the last unmet needs.
Real-time priority was not tried, as it needs privilege. A cluster under `nice` keeps to one session, or `nice` would do nothing. Under systemd
the service's control group takes the place of sessions, so the unit sets `CPUWeight`; that was not measured. A machine with no core to spare
still leaves needs unmet.

## When to leave, with a session each

`squeeze` at 4,096 ToRs on 32 cores; p99 in ms, three runs each. The last two rows are a second series.

| | Six busy programs | Twelve |
|---|---|---|
| **Leave after waiting 6 ms in 10** | 20.8, 19.7, 19.7 | 36.9, 34.3, 32.9 |
| After 3 ms in 10 | 37.6, 26.3, 25.9 | 40.7, 34.7, 36.6 |
| Never keep to a core | 28.1, 26.2, 29.3 | 38.4, 36.2, 49.1 |
| Emulators at `nice` 5, so that agents get more of their session's weight | | 44.0, 36.9, 30.5 |
| **6 ms in 10** | 19.0, 24.4, 23.8 | 34.0, 30.8, 34.7 |
| Never leave | 26.4, never, 30.4 | 48.3, 37.9, 38.9 |

Only the last row left needs unmet. I had guessed that sessions made leaving needless.

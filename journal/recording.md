# Recording a running cluster, and rehearsing from there

## The problem

A rehearsal started dark, on a trace that the operator had to get from somewhere else. So a schedule's first step found no circuit to take and no traffic to protect.
One rehearsed to 688 GB dropped, where the live fabric held it back and lost nothing. The aim: an unchanged recording rehearses to the live direct share within 0.01, and drops nothing if the live run dropped nothing.

## Where to tap

Each row is one replay of 5 s at 64 ToRs on a busy machine, recorded whole. "Bytes" is the recording's over the trace's.

| Tap | `drift` | `bursts` | `flows` | `incast` | `collective` |
|---|---|---|---|---|---|
| Reports, at the collectors (commit 17e38007): bytes | 0.9992 | 1.004 | 2.01 | 1.29 | 1.70 |
| Dropped in its rehearsal, where live dropped nothing | 0 | 0 | 78 GB | 4 GB | 476 GB |
| Counters, at the ToR agents: bytes | 1.00001 | 1.000004 | 2.03 | 1.65 | 1.03 |
| Dropped | 0 | 0 | 76 GB | 119 GB | 230 GB |
| **Counters, and an emulated host's flows as flows** | 1.00000 | 1.00000 | 1 | 1 | 1 |
| Dropped | 0 | 0 | 0 | 0 | 0 |
| Direct share: live; rehearsed | 0.3176; 0.3179 | 0.3134; 0.3141 | 0.0001; 0.0001 | 0.011; 0.007 | **0.117; 0.250** |

`collective` missed the aim until [the fix below](#flows-that-showed-late), but not for the recording's sake: its own trace rehearses to 0.243. The live side is the one that is off.
An emulated flow reaches the counters only once its host has settled the step, and the host waits for the link model to do that. Its first circuits lit at 25 to 45 ms, where they take 13 in rehearsal, and each later move was as late.

| Tried | Direct share: live; rehearsed |
|---|---|
| A higher priority for the cluster, in case the busy machine was the cause | 0.11; 0.24, as before |
| Flows four times as long | 0.20; 0.31 |
| 24 ToRs, which cost the emulator a seventh as much | 0.25; 0.29 |
| 16 hosts for 4, on one burst, with over 100 runnable threads on 32 cores. The first circuits lit at 44 and 32 ms, against 44 twice | 0.14 and 0.18, from 0.12 and 0.11; 0.24 |

All 4,032 flows at once cost 5.4 core-seconds a second, on five threads, so the emulator also falls behind. A real ToR's counters have neither delay.

Reports came first, since they all pass a few processes. They are the planner's estimates, though: a restless pair is averaged, and only 48 pairs are named. `training` rehearsed from them to a p99 of 15.3 ms, against 12.2 from its own trace, and 12.2 from counters.
That tap also needed rules for hosts that move between collectors, and recorded nothing while those were down.

**A wrong guess.** The doubled bytes of flows were put down to the meter, which believes a burst at once and reports its end only with the next period. That is why the tap moved to the counters, and the bytes stayed doubled.
An emulated flow shows its ToR's counters what it *offers* in each step, so that it can earn a circuit, and offers again what was not sent. So an emulator has its own tap, ahead of that. It also keeps the work off the agent's thread.

## Flows that showed late

This is bug 1520. Timing each solution of the link model found the cause. It may spend 25 ms on a burst before its stretches grow, which costs a rehearsal nothing.
Live, its first solution of 4,032 flows took 20 ms, and the lighting of their circuits 22 more. Even 448 flows kept it busy for 34 ms. Hosts waited, and so did their agents.

| Option | Verdict |
|---|---|
| A faster model | Not tried. No function has over 3% of the profile, and with flows of 35 ms each millisecond costs 0.017 |
| Hosts settle by their own guess sooner | Not tried. It would make the bytes wrong to get the circuits right |
| Record the lag, and rehearse with it | Not tried. The two would agree on a delay that no real ToR has |
| **Show the agent an estimate for the time that is not settled** | Built: `FlowOutlook`. The bytes are settled as before, and rehearsals do not change |

The cells are the circuits' share of delivered bytes, live and then rehearsed from the recording. Each is one run.

| Traffic | Before, on a busy machine | After, as busy | After, on a quiet one |
|---|---|---|---|
| `collective`, 64 ToRs | 0.154; 0.245 | 0.218; 0.240 | 0.240; 0.245 |
| The same, duplex | | 0.192; 0.244 | 0.242; 0.244 |
| In groups of 8 | 0.046; 0.216 | 0.158; 0.218 | 0.202; 0.213 |
| In groups of 16, duplex | 0.205; 0.296 | 0.148; 0.306 | 0.291; 0.285 |
| 24 ToRs | 0.174; 0.204 | 0.193; 0.207 | 0.199; 0.203 |
| 32 ToRs, duplex | 0.180; 0.203 | | 0.218; 0.215 |
| `incast`, duplex | 0.021; 0.015 | 0.032; 0.028 | 0.047; 0.022 |
| `flows` | 0.001; 0.004 | 0.002; 0.006 | 0.002; 0.009 |
| `training`, duplex | 0.253; 0.258 | | 0.257; 0.258 |
| `drift`, duplex | 0.307; 0.311 | | 0.310; 0.311 |

No run dropped anything. Four recordings of the one `incast` rehearsed to 0.015 to 0.044, though they differ only in when they start, so 0.01 is within its noise.
These are the cases that the fix was developed on. Fresh ones ran only on a busy machine. Four collectives were off by 0.009 to 0.054 with about one runnable thread for each core. With two, they missed by 0.06 to 0.13, and the streams of `training` by 0.018, or 0.06 in direct share.
`incast` and `flows` were within 0.005. Probably every process is then late, which no recording holds.

**A wrong guess.** A new pair was first given an even share of half its ToR's links. With 63 peers that is under the threshold, so the largest case did not gain at all. Most of its bytes take one rotor hop.

## From counters to rows

A step of rate falls inside a read, which then shows a rate between the two. Taken as it came, each row would become three. Averaging them into one would dilute the rate, and a pair at exactly the threshold would lose its circuit.
So a lone read between two rates is turned back into one step, at the time that keeps its bytes. Other brief rates share a row while the bytes so far stay within 1/256 of a buffer of what was counted.
`drift` gives 22,017 rows for the trace's 19,117, and `noisy` 265,133 for 283,794.

## Starting from a state

| Option | Verdict |
|---|---|
| Write the state into the new replicas' disks and the switches | Every role would need a second way to start |
| Play a lead-in of steady traffic before time 0 | Needs that were unmet at the start would queue through it, and drop |
| **Make an operator's requests before the trace** | Built. It works for `run` too |

Two things must wait for the traffic. Planning stays paused for eight reads, or the first row to arrive evicts circuits whose rows have not. And a step or a drain waits three report periods, or it is judged against no traffic, which is the 688 GB again.
A drain that was still waiting is asked for then too, and not before the trace.

A model that tested it found two things that the state lacked. The settings were the local file's, which may have been edited since the leader started (bug 666). And a dead switch was not recorded, so a fabric that dropped 4.8% rehearsed to none (bug 667).
Failed parts are drains in the state, and not faults at time 0, which would add the drops of a failure that the live fabric was long past.

## The past, for `explain`

`drift` changes 166,000 ports a second, so ten minutes are 600 MB. The history is bounded by bytes instead. A ring for each ToR would answer at once, but costs the leader a cache miss for each change.
One list costs a copy, and a search of all of it goes in slices of 32,768 changes, between the loop's other work. None of these three was timed.

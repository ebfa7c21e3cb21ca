# Lighting circuits that no pair has earned

## The problem

ToRs can [relay over circuits](relays-over-circuits.md), but a port with no heavy pair was dark, and a busy circuit has little room. On `drift` near its limit, 0.7% of the bytes found one.

## The design

A filler is an idle circuit that was lit on purpose, at the lowest price. Nothing marks it, so the log, the searches and a new leader need no new case. The choice was when to light them.

| Fillers are lit | Result |
|---|---|
| Always (`fill_from_percent = 0`) | `uniform`, `fanin`, `fanout` and `alltoall` carry 82, 102, 101 and 94% of what 48 rotors do. But no port is ever empty, so every need waits for a commit and a release. A need of `drift` costs the planner nearly five times the instructions |
| **At a side whose other paths pass 70%** | A fabric that keeps up pays nothing, and `shift` goes from 86% of the rotors' load to over 100. Those four traces stay at 71, 68, 77 and 78, since they start at full load, and the first dark time sets their limit |
| **And wherever a dark time's traffic would overfill those paths** | A fabric without rotors has its mesh with its first circuits. The price is 2.2 moves a need for two seconds after a start at full load |
| **But not where guesses will take the ports** | See [bug 561](bugs/561-fillers-kept-notices-from-being-lit-ahead.md) |

## Resting on fillers

The aim for those four traces was 80, 95, 95 and 95% with default settings. So [a patch](paths/resting-fillers.patch) lights every free port until a new need comes, and again once none has for a second.
The needs that follow sweep those fillers like any idle circuit, so hot spots pay only at their start. At 512 ToRs, by the fast engine:

| | As it is | Resting | Always lit |
|---|---|---|---|
| Dropped at the aim, %: `uniform`, `fanin`, `fanout` | 0.32, 1.1, 0.40 | 0, 0, 0 | |
| `alltoall`, at 93% of the rotors' load | 0.32 | 0.012 | |
| p99 of 1 s of `drift`, ms | 11.24 | 11.74 | 12.89 |
| Of 3 s | 11.24 | 11.55 | |
| Moves a need within 1 s of it | 1.06 | 1.05 | 1.83 |
| In 3 s, with the circuits lit before the trace | 1.02 | 1.28 | |

It meets three of the four aims, and I did not take it. It passes both limits that it had to keep, 0.3 ms and 1.2 moves a need. Worse, a new cluster with no traffic lights every port at once.
An operator's first pin or schedule then meets a full wiring, and a port that she clears is lit again. That failed 9 of the 19 operator tests, and would fail programs written for 0.6.0 alike.

No cleverer rule gets round this. Those traces go from silence to full load in an instant, and a ToR with dark ports has 76% of the uplinks that it would have with 48 rotors. A buffer holds a millisecond of the difference, and `capacity` forgives 50 µs of the traffic.
So the circuits must be lit during the silence, and a rule either leaves a silent fabric dark or meets the aim. `fill_from_percent = 0` is that choice, and is the operator's to make.
Steering onto a receiver's idle static downlinks would by the same sum take `fanin` to 76% at most.

### A reserve of dark ports

Leaving the lowest spines dark while resting does not give both. These are by the fast engine at 512 ToRs, on seed 7301, where `capacity` allows drops of 0.01%.

| Dark spines of 16 | Dropped at the aim, %: `uniform` | `fanin` | `fanout` | `alltoall` | p99 of 1 s of `drift`, ms |
|---|---|---|---|---|---|
| 0 | 0 | 0 | 0 | 0.013 | 11.74 |
| 2 | 0 | 0 | 0 | 0.014 | 11.73 |
| 4 | 0.041 | 0 | 0 | 0.057 | 11.71 |
| 8 | 0.079 | 0.35 | 0.089 | 0.23 | 11.67 |
| **16, as it is** | 0.35 | 1.09 | 0.39 | 0.48 | 11.25 |

The half millisecond is about one commit, and p99 has it once 1% of needs take a filler. Disconnecting all resting fillers at the first need might keep that share lower, and was not tried.
It would still light a new cluster's ports under the operator, which is why the default stays.

## Taking a circuit that relays

ToRs do not report what they relay, so the planner bounds it from the rows. The first guard asked only for spare room on the other circuits at both sides. In a sparse mesh those lead elsewhere, and a drain took a relayed pair's only way.
Now a circuit that may relay goes only if the same two ToRs keep a link of room. That errs towards waiting, and [once went too far](bugs/560-a-drain-waited-for-relays-that-could-not-be.md).

The replacement of a drained circuit could also evict one that relayed. It gains nothing, since the drained one still carries its traffic, so it now waits.

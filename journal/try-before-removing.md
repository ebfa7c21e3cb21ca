# Try a removal before making it

## The problem

Whether a circuit's traffic fits elsewhere was an estimate, and nothing checked it. Nine fixes tuned it, and each new shape of traffic found a new loss
(bugs 2308, 901 and 971). A drain cannot be undone by planning, so each error dropped traffic for good.

## The design

The estimate stays as it was. What it lets go first rests, while the leader watches the hosts' counts of overflow drops.
[The manual](../docs/internals/planning.md#trials) has the rules, and `spec/prepare.pml` the switch's part, with five safeguards that each fail when removed.

| Part | Job |
|---|---|
| `Trials`, in the planner | Which circuits rest, pass or are held. The board counts a resting one as gone, so the estimate admits no more than it did |
| `DropWatch` | Whether drops are new |
| `RestKeeper`, in the leader | Repeats the rests to the switches, and brings the counts |
| `RestingCircuits`, in the switch | Fences them, and lets them lapse |

## Options

| Option | Outcome |
|---|---|
| Recall the grant, as a prepare does | Built first. It cured all four failing cases. But the circuit's recorded end was then 260 ms before its stage, so a replay of the recorded schedule gave other circuits |
| **Keep the grant, and tell the ToR to send nothing** | Chosen. Grants, records and promise 1 are untouched. A replay gets the same circuits, but uses them during what were rests |
| Record rests in schedules | Not built. It would change the schedule file, the log and backups |
| Remove, and rebuild on drops | Not built. The log refuses circuits on drained ports, and the drain would have been called done |
| Measure the usual drops all the time | Not built. A burst just before a trial would excuse the trial's own drops. The first trial is strict instead, and the usual drops are measured only after a failure. In one case that made a harmless drain 650 ms slower |
| Try every loaded removal | A schedule that alternates every 20 ms fell behind, and so did a step under 80 Gb/s. Hence no trial if the schedule soon lights the circuit again, or if all traffic without circuits fits on one link, which is a bound and not a margin |

## Wrong guesses

- Halving after every failure. Where the fabric dropped already, the first failure meant nothing, yet it changed which circuits went, and the dry run had named others. Such a failure is now forgiven.
- With one circuit to a trial, the same one used up every try. Now others go first.
- Counting only the time in which the pair sent near its peak. Under hot spots that move, a drain then outwaited all the traffic. A third of the window is now enough, until a trial has failed. That rests on drops having begun within 80 ms in the known cases, and is no bound.
- A pinned circuit was never to rest. But a restart takes it too, and so waited for ever.
- A switch took rests before the log had admitted its boot, under the token from its disk. The fault simulation's new check found that in seed 16.

## Costs

| | |
|---|---|
| A removal of a circuit in use | 260.7 ms later, in a rehearsal with default settings. Up to 5 s more if its pair has paused under heavy load |
| A harmful drain, in the case of 2308 | Three trials of 35 ms each, within 0.9 s. Then nothing dropped in 10 s |
| A need | None, unless it replaces a drained circuit by evicting a loaded one. A reservation that evicts a loaded circuit waits for the trial too |
| Reports | 16 bytes each |
| After the loss of a leader | A circuit can rest for `quiet_after_ms` more |

## What it cannot see

- A rise of under an eighth in drops that the fabric has anyway.
- Drops inside a real always-on network, or at an outside agent that reports none.
- Traffic that is absent during the trial. The estimate by peaks guards that.
- A dry run has no queues, so at first its trials all passed (bug 3101). They now go by the link model.

## Tests

Four rehearsals that were strict expected failures, and `tests/sim/trial_test.cpp`, which was written with the fix and not run without it.
The fault simulation checks that no rest outlasts its token or its time.

## The live loop, with this and the fixes beside it

`d3d8db60` ran in turn with 0.7.0, at 4,096 ToRs. No run left a need unmet. The host was noisier than for [the peaks](demand-by-its-peak.md), most of all in the first run of the new code.
Each new median lies within the old range, but `shift`'s p50 rose in every run, from 14.9 to 15.6 ms to 16.7 to 18.3. No fix was timed by itself.

| Trace | p99 ms, 0.7.0 | p99 ms, with the fixes |
|---|---|---|
| `drift` | 12.43, 14.37, 13.16 | 14.12, 13.64, 12.72 |
| `squeeze` | 17.55, 27.41, 20.00 | 25.84, 21.38, 24.35 |
| `shift` | 22.63, 19.43, 18.57 | 26.88, 21.33, 21.10 |
| `squeeze` beside six busy programs | 26.32, 38.84, 28.68 | 65.20, 30.50, 27.86 |

# The planner's interface

## The problem

`Planner` had 36 methods, which six classes called. Each was written four times: in the interface, the planner, the wrapper that gives it a thread, and the tests' stand-in. Thirteen had defaults, so a wrapper that forgot one still compiled.
Some worked only in pairs, as `set_swaps` took effect with the next `set_pins`. A new placer has to stand behind this interface, and a table of claims in front of it.

## What it is now

| Method | Carries | Comes from |
|---|---|---|
| `set_demand(now, rows)` | Rows, not copied | `DemandTable` |
| `observe(Observation)` | 15 kinds of news about the fabric, in `observations.h` | `DemandTable`, `SwitchLinks`, `RestKeeper`, `Rollout` |
| `claim(ClaimChange)` | 10 kinds of change in what operators and jobs ask, in `claims.h` | `Rollout`, `Executor`, `RestartHold` |
| `plan(now)`, `plan_took` | A stage, and what it cost | `Rollout` |
| `progress()` | What is left, held, resting or found, as of one moment | |
| `explain`, `can_explain` | Why a pair has or lacks circuits | |

Inputs are values, and take effect in order. The threaded wrapper queues any of them with the same few lines, and a kind that the planner does not handle is a compile error.

This is also the boundary between the two halves of the planner. Placement reads rows and observations, and sees claims only as the ports that they have locked or closed on the board. The code for claims reads both, and alone writes `Progress`.

## Why not one call

The aim had been `Plan step(Time, const Claims&, const Observations&)`. Reading the callers gave two reasons to stop short of it. Neither form was timed.

- The planner's thread starts on a burst once 256 rows have come, while the leader is still reading the rest. With one call a turn, the rows would wait for the end of that turn, on the path of every retarget.
- The leader reads progress between claims. `Executor` asks whether anything is left before it withdraws a schedule, and a pause must know at once that earlier moves may be in hand. A batch would need a second copy of those rules on the leader's side.

The second reason went with the [table of claims](table-of-claims.md), which replaced `ClaimChange`. The first stays, so rows keep their own call.

## What still depends on order

`RoomForDrains` must follow the `Drains` that it is about, `NewSchedule` must precede its targets, and `Peaks` the first row. The table of claims has since ended the first two.

## The check

Nineteen rehearsals gave the same bytes in every result file before and after. They covered both engines, three shapes of traffic, duplex and cabled fabrics, `helios`, a schedule, two kinds of trial, and the deaths of a leader and a switch.
A rehearsal has no planner thread, so the wrapper is held only by its own tests.

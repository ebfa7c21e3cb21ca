# Requests as intents

## The problem

Of the 125 bugs before this change, 34 were in schedules, rollback and restore. Reading them side by side showed three causes.

1. **No owner.** A pending change lived in the committed target, in the planner, and in four more classes: one for the circuits that steps had made, one for the ports that no stage had carried, one for withheld removals, and one for what the removals of *ended* schedules counted on. Each had its own idea of whose change a port held.
2. **Two schedules at once.** A new schedule replaced the old one's later steps, but not the changes that had joined the target. So the target mixed requests, and every rule needed a case for that.
3. **Words as data.** The state machine read its own display text to learn whether a record was a rollback, a cancel or a repeat.

## The design

- **One table** (`state/intents.h`) has, for each transmit port, its peer, the step that asked for it, and whether it waits, is staged or is settled. It belongs to the last schedule, and a new one empties it in the same entry. Settled intents stay until the schedule ends, so "the circuits of earlier steps" is a query, and no leader replays steps to learn it.
- **One executor** (`requests/executor.h`) offers intents to the planner, and takes them back. The planner is the one gate for room, and `RemovalGate` the one for earlier circuits.
- **Typed records** (`state/stored_request.h`) say what was asked. They and the table are stored as protobuf.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does the planner get a step? | When it has committed | When it is proposed, as before. The planner was then ahead of the table, so a withheld change could be given back only to a new planner. The head start bought little: a stage already waited for the step's commit before it was proposed. No test of timing had to change |
| Where is room judged? | In the planner, behind `add_target`, `withdraw_target`, `held` and `force` | In the executor. The check reads the rows and the draft, which belong to the planner's thread |
| Does a stage list its intents? | No. Applying it marks those whose ports it names | A list in the entry. It would say nothing new, and would grow the one entry that is on the live loop |
| One gate for earlier circuits, or two? | One class, asked before a step and again while it waits | Only at staging. A later step could then replace a circuit that had never lit, and half of a step would start while the rest waited |
| Are pins in the table? | No | A pin is a standing wish, which outlasts schedules. It waits exactly while the wiring lacks it, so it needs no state. The executor reports and forces both alike |
| Protobuf by generated code? | No: protozero, which the build had already, with field numbers from the structs | `protoc`. The program would link the library that only the gRPC module needs now |
| How is an old record told from a new one? | By a mark where the old one has its number | A frozen copy of each struct that holds a record: five more |
| What does `--force` force? | Only what has been blocked for a second | Everything at once, which would drop traffic that a few milliseconds of staging would have saved |

Only the first row's rival ever ran, as 0.6.0. The others were rejected by reasoning.

## What changed for operators

A removal that waits for traffic no longer outlives its schedule. Tests of that became tests that it is cancelled, and that its circuit then stays under any leader.

## The reference model

`tests/faults/request_model.cpp` says what the manual does, in about 150 lines. The fault simulation compares 30 random requests with it in every eighth seed.

Writing it found a fault before it had run. The first fix of [426](bugs/426-rollback-returns-to-a-cancelled-schedule.md) told a schedule that never began from a repeat by whether it could still be repeated, which a later pin also ends. The model had no way to say that, and the record now has a field for it.

The trial's first failures were its own. Its steps "for later" were an hour away, and the nemesis sometimes moves the leader's clock on by an hour, which rightly made them due.

It takes one request at a time, with planning paused. Requests that race are left to the other trials.

## What is left

How a request ended is now one field of its record, `RequestEnd`. It was a flag and a list, and the first two values have the flag's bytes, so only the list needs converting.

`Rollout` keeps its planner through a restore. It still starts a new one for new settings, for a staged schedule, and for a rollout by whole spines, whose draft cannot be taken back.

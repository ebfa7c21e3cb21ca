# What `done` rests on

The [table of intents](intents.md) now holds what a request waits for, and its record holds how it ended. What `done` promises is the same.

## The problem

`done` was inferred from epochs: each spine that a request named had settled at the request's epoch, or a later one. That said too little, as a later epoch may have undone the request, and a circuit
on a failed port is dark in a settled spine (bugs 76, [83](bugs/083-done-never-held.md) and [84](bugs/084-done-while-moving.md)). It also asked too much, as one bad port held up its whole spine ([91](bugs/091-requests-never-end.md)).

## Which circuits

| Option | Verdict |
|---|---|
| The committed state keeps each unfinished request's ports | Exact under any leader, but up to 6 bytes for every port of the fabric, for each such request, in every snapshot |
| Any schedule that is not yet lit when the next commits is `replaced` | Needs no list, but two operators on different spines would replace each other |
| **The request carries them** | Chosen. A client must repeat its request to a new leader anyway. The last piece of a large schedule lists how each port ends |

A rollback and a restore name every port, so they wait for the wiring as it is when their step has been rolled out.

All the circuits must be lit at one moment. Ticking each off once it had been seen would call a schedule `done` whose first port had failed while the last was awaited. The leader remembers where it stopped, so a long wait costs one look a turn.

## Repeats

Looking at the wiring cannot tell a request that was held and later undone from one that was never held. The first must stay `done`, as programs that repeat a request expect, and the second is `replaced`.
So the log lists the schedules and pins that have not been held, and the leader logs that one has been, or has been undone, before it says so. That costs one commit. It goes on watching a request whose client has gone
(bugs [353](bugs/353-held-schedule-called-replaced.md) and [360](bugs/360-replaced-schedule-became-done.md)).

## Clearing a halt

The extra commit shifted the fault simulation's timing, and seed 211 then took a backup a millisecond after `clear-halt`. It lacked the wiring of a restore that had been `done` during the halt, whose step
starts only when the halt ends. `clear-halt` now waits until a first step that is due is in the log.

## Planning that is kept

With `--keep-planning`, the planner may move a circuit at once. No request replaced it, and waiting would never end. Such a schedule is `done`, and the answer counts those circuits.

# One table of claims

## The problem

The leader told the planner of operators' changes by ten kinds of call, from three classes, and their order mattered. Each caller remembered what it had told, so as to tell only the difference.
Three rules were spread out as a result:

| Rule | Where it was |
|---|---|
| What a later step leaves of an earlier one | `Intents::ask`, against the committed wiring, and again `Targets::add_half`, against the planner's draft |
| Whether a request must wait for earlier stages | Six calls of `drain_earlier_moves`, and a count of unread orders in the planner's thread |
| Whether a schedule's steps have been staged | `is_target_reached`, which subtracted the waiting pins from one count, and needed two more counters and a timer to trust the result |

## The design

`derive_claims` makes one immutable `Claims` from the committed state and the leader's few holds. The planner compares it with the last, and reports the version that it has planned by. Nothing stored has changed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| One list of claims by port, with a rank? | Locks and steps are separate lists | A lock stands, and is built again if it is lost. A step is carried out once. They also change at very different rates |
| How does a step that asks for the same circuit again show? | A count that rises whenever a step names the port | The intent's state. A stage that was planned earlier may undo a circuit that the log calls staged |
| How are tables shared? | Blocks of 256 ports. `Intents` notes when each last changed | A list for each spine. A dense schedule keeps every port open, and each step would then rebuild whole spines |
| Is force a flag on each claim? | The table lists the circuits to let go | What is forced depends on how long the planner has held a change, and on the fibres of stages in flight. Only the leader has both |
| One `step()` for rows, news and claims? | No | [Rows cannot wait for the turn's end](planner-interface.md#why-not-one-call) |

None of the rejected forms was built. A stage or a notice derives nothing, so a retarget pays for a few comparisons a turn.

One case needed care. A step connects 0 to 1, and is staged. A second gives ToR 1 to sender 2, which turns the first intent into a disconnect. To act on that at once would darken the circuit while its successor may be blocked.
So the planner leaves it to the second step's move, and makes the disconnect only if a third step replaces that one.

## Beside the old code

[A patch](paths/claims-beside-the-old-calls.patch) derived the table while the old calls still steered. Before each plan it compared the pause, locks, drains, restart, forced circuits and every pending change.
It also compared the shared blocks with a table derived in full. 5,000 fault seeds made 55 million comparisons in 78,345 planners, and 17 million of those had a pending change.

**They did not agree everywhere.** 78 planners differed, after which their pending changes were no longer compared. Every difference was a disconnect that a replaced step leaves behind: 65 that only the old code had, and 16 that only the table had.
690 seeds were run again with more detail, and showed 16 of them:

| Cases | The port held | Effect |
|---|---|---|
| 6 | A circuit that another pending change displaces anyway | None on the final wiring |
| 8 | A circuit of the policy's, which only the old planner would have removed | It now stays |
| 2 | A circuit of the policy's, which only the log asks to remove | It now goes, once it has room |

So the two old copies of that rule disagreed whenever planning had moved a port between them. A new leader always followed the log's, and now every leader does. The test `ReplacedStep` holds that rule. The first 160 seeds had shown no difference at all.

## After the switch

| Check | Result |
|---|---|
| Fault seeds 1 to 2,000 | None failed |
| `bench/search/changes.py`, 40 seeds, against 3b067ab7 | The same 20 of 38 cases were done, and none was left dropping |
| 30,000 steps of four circuits at 2,048 ToRs, fast engine, one run on a busy machine | 2.6 processor seconds against 3.0, and the last step was exactly as late |

Both comparisons include other changes that were made meanwhile. Reading the new code again found [bug 4481](bugs/4481-a-schedule-awaits-the-newest-claims.md), which none of these could show, as they have no planner thread.

## What it gained

Each rule above has one home, and [`Force`](../src/control/controller/requests/force.h) has all of who may force what. The planner's thread no longer looks inside claims.

**The code is no smaller.** `src/` grew by about 180 lines, where the aim was 1,500 fewer. `Rollout` lost 122, `Targets` 125 and the thread 24, but the table, its derivation and the planner's comparison took more.
The guess had been that the copies were the bulk. They were about 300 lines. The rest of those files says when a removal is safe, and each case there came from a bug.

Two wider rules still have several homes. Which circuits a change takes dark is worked out against the draft in `Targets`, and against the log in `StagedSteps`, for force and staged steps.
And `done` for a drain and for a job is still decided apart from `RequestWatch`, as those rest on the hosts' word and on the job's own moves.

## Afterwards

`RequestWatch` now ends every request, a job's too. The rule for whose ports a change takes is one function, which the planner's table and the leader's wiring share.
Whose fibres it takes is still written twice, in `FibreCount` and `PortTable`. One walks lists by traffic, and the other bit masks by price, on the path of every need. Force still works out its victims from the log.

**The code has grown, and the aim of 1,500 fewer lines is missed.** The count is `wc -l` of these, with comments and blank lines:

- `control/controller`: `requests/`, `reservations/`, `leader_core`, `state/intents`, and `live/rollout`, `rest_keeper` and `restart_hold`
- `control/dry_run`, `experiment/fast/requests` and `drain_orders`, and `fabric/displaced.h`
- `control/planner`: `planner`, `claims.h`, what is now `claims/`, and `room/permits`

| At | Lines |
|---|---|
| f3cab7b4 | 11,566 |
| d5870680, after the table, and after other work in the same files | 12,824 |
| After [the judge](judge-on-its-own-thread.md), and growth | 13,709 |

A search for repeated runs of five lines found none in these files but lists of constants, members and includes. Reading most of them found no copied logic of any size either. To lose 3,600 lines, behaviour would have to go.
The leader also still keeps two records of peaks, its own and its planner's.

`OneOutcome` has 336 cases: nine kinds of request, forced and not, on plain, duplex and cabled fabrics. Force changes the outcome of 42, among drains, schedules and pins on each kind of fabric. A reservation's dry run was missing, and has been added.
Restores and applied settings are left out.

`bench/search/changes.py` was run against 0.8.0 at the end. Of 149 cases, each program finishes 81. One is now left dropping 0.002% of its traffic, against none. That is seed 87, which ends as before once rehearsals charge a third as much for planning, as they used to.
Under 0.8.0 the same case drops seven times as much in all, but has stopped by the end. Of 23 cases at 288 ToRs, 0.8.0 leaves one dropping, and this program none.

## A second reading

A model that had written none of this code went over what was left.

**Fibres.** How many fibres a circuit or link needs in which bundle was written five times. `FibreNeed` now says that, and evicts until none is short, for both the leader and the planner.
Each keeps its own record of the bundles and its own search for the cheapest circuit, since the leader's is copied and undone, and the planner's is on the path of every need.
`TheLeaderAndThePlannerTakeTheSameCircuits` holds the two against each other over random changes on four cablings, and they agree. The code is about 35 lines longer for it.

**The two records of peaks stay.** They are two instances of one class, so the rule has one home. The loop's must exist where there is no planner: on followers, and between the planners of a staged schedule.
The planner's alone knows which traffic had circuits. In the live runs of [4864](bugs/4864-a-restart-gave-up-within-its-own-waits.md), the peaks without circuits came to 1,480 to 1,760 Gb/s while a new leader went by the loop's record, and to 490 at most afterwards.
[The ways to merge them](peaks-off-the-hot-path.md#what-was-not-chosen) were not built.

**The size stays missed, and nothing was deleted.** A search of the headers' names for functions and members with no user found none. One for runs of five lines of one shape found only declarations, constants and constructors.
The reading covered force, staged steps, the executor, the drains' watch, fibres and most of the planner's room. The two rules that it found twice are the one above and [that for queues](when-a-trial-counts.md#queues-that-have-grown).

| Part | Lines | Why it is there |
|---|---|---|
| Backups, restores and rollbacks | 1,200 | Features of their own, which the table does not touch |
| Checks of requests against the equipment and settings | 1,276 | Each refusal names its cause |
| The rest of `requests/` | 3,456 | The queue, schedules, force, and when a request or drain is done |
| Reservations | 2,432 | Placing a job, and moving it while it stays lit |
| The leader's core, intents and rollout | 1,113 | |
| Dry runs and the fast engine's requests | 1,323 | Ideal switches and hosts around the shared core |
| The planner, its claims and its judge | 2,974 | When a removal is safe |
| All | 13,774 | The aim was about 10,070 |

**Against 0.8.0,** by `bench/search/changes.py --seeds 560`, of whose cases 527 are fit:

| Program | Left dropping | Done within 4 s, of the 289 that 0.8.0 ends with no loss |
|---|---|---|
| 0.8.0 | 9 | 289 |
| With the table and the judge | 10 | 286 |
| With the fixes of 3291, 4863 and 4864 too | 10 | 283 |

So both of these aims are narrowly missed. Nine of the ten are the cases that 0.8.0 leaves dropping, and the tenth is seed 87.
There the drains wait, and each burst drops about 0.5 Gb/s for 20 ms, from the first one after they are asked for. That looks like the open kind of [3116](bugs/3116-some-changes-still-drop.md), in which the policy may not build on drained ports.
0.8.0 ends the drains, and then drops 5.7 Gb/s through much of two later bursts, but none in the last, which is all that the search reads.

**The judge on duplex and cabled fabrics.** A temporary switch gave a judge to all 223 such cases of that search. Four were left dropping, against six without it, and 109 of 111 harmless changes ended, against 108. Seed 87 then ends with nothing dropping.
With `--tors 288` and no switch, 19 cases had eight such fabrics. None dropped, and all that 0.8.0 ends were done.

## A job listed on a drained part

A checker of recorded loads had twice seen that on duplex links since the table, and not before it. Its rule was that no job is listed on a part whose drain has committed.
Six live runs of 60 to 80 s were recorded with each program, on duplex fabrics, half of them with faults.

| Program | Runs with such a list | Such lists | Those after the drain was `done` |
|---|---|---|---|
| 0.8.0 | 4 | 97 | 0 |
| With the table and the judge | 2 | 18 | 0 |

So the table did not cause it, and the rule is too strict. A job keeps its old circuit until the new one is lit, and the drain waits for that. In the record that was read closely, the job's last circuits left after 1.2 s, and the drain was `done` at 1.46 s.
`JobOnDrainedPart` holds the true rule: a job is never listed on a part that is called safe.

The same checker calls the later steps of such a move a rearrangement without cause, once under each program. In one run it also found a job's link missing for 0.2 s. One of its ToRs used every spine, so the drain needed a swap, which the manual allows to be dark.

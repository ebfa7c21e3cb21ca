# Holding swaps until a burst's last rows

## The problem

A burst's rows reach the planner in slices. A need of the first slice may find its receiver's ports busy only because the rows that free them have yet to come. It then took a swap: two moves, a check for room, and a busy circuit dark.
On duplex spines of two stages, `shift` took 23 ms at p99, against 19 on the default fabric. `need_bench` did not show it, since it gave a burst's rows all at once. It now gives them in the order and slices of a live leader.

## Options

Swaps wait while each turn brings a burst's worth of needs, for a quarter of a flight time at most. Live on the default fabric of 4,096 ToRs, on 32 quiet cores, three 2 s traces; p99 in ms.

| | `squeeze` | Its moves a need | `shift` | Two-way `squeeze` | Two-way `shift` |
|---|---|---|---|---|---|
| Swap at once | 17.9, 16.0, 15.9 | 1.179, 1.184, 1.153 | 17.3, 18.0, 17.3 | 18.6, 17.1, 17.1 | 16.9, 17.8, 16.9 |
| Wait for a turn with no such slice | 17.0, 16.2, 16.3 | 1.171, 1.177, 1.147 | | | |
| **Or until as many rows have come as there are ToRs** | 16.8, 15.9, 16.0 | 1.171, 1.177, 1.146 | 17.0, 17.0, 16.9 | 17.1, 17.2, 16.0 | 19.5, 18.1, 16.7 |
| That, with slices of 4,096 rows | 16.8, 16.8, 16.3 | 1.171, 1.176, 1.147 | | | |

So holding saves 0.007 moves a need on every seed. Its effect on p99 is within the noise. I meant the last two columns to be of duplex spines, left out the fabric file, and for an hour believed their target met.
On such spines, this and all other changes together took `squeeze` from 24.3 to 19.6, and left `shift` at 23. Its `commit` and `confirm` each take over 4 ms at p99, so the planner is only part of it. The second row failed `SlowBurst.IsStagedAsSoonAsItsLastRowsHaveCome`.

The held swaps then make one plan of 1.1 to 2 ms, and their needs are the slowest. Staging them 300 at a time should have let most go sooner. In five runs it gave 15.9 to 18.3, against 15.5 to 17.8: probably each further stage only waits for the sync of the one before.
That code is in [paths/sharing-cores.patch](paths/sharing-cores.patch).

Two changes came with this, and were not timed apart. Fits go in batches whose ports are fetched together. `Room` reads a receiver's senders only until a bound on its load fits: each row can only lower the bound, and a bound that fails is worked out again in full.

## What CI counts

A mean over all needs hides what a burst's last needs wait for, so `test_planner_cost.py` also counts the instructions until 97% of a burst is staged.

The older count proved itself when fillers came: a need of `squeeze` went from 9,000 instructions to 23,800, and to 2.16 moves. The bench had begun at full load, so the first dark time overfilled the rotors, and fillers stayed for two seconds.
Its background now starts after the first circuits, as a generated trace's does, which gives 10,200. A fabric that stays short of room is a case of its own, at 27,000.
A seventh of the 23,800 went on choosing the next task after each side that needed nothing, so a step of the fillers now visits many sides.
Where no filler is lit, relaying costs the live loop nothing: `squeeze` took 17.5, 16.0 and 16.8 with it off.

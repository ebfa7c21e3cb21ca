# Moving reservations

## The problem

A move used to replace a job's circuits in the log, and the executor forced whatever was reserved. So nothing knew why a circuit was wanted, or what the job still had.
An unforced drain dropped other pairs' traffic (bug 2204), took the job's circuit first (2209), and fooled its own dry run (2213).

## The design

There are two kinds of move.

| Cause | In the log | Force |
|---|---|---|
| A fault, or other equipment | `circuits` changes at once | As for a new job |
| A drain, a restart, or a step that needs the port | `moving_to` stands beside `circuits`, and the job holds both | Only that of a drain with `--force` |

`JobWatch` compares each job with the fabric once a heartbeat. It gives up an old circuit when a new one of its pair is lit, and calls the move off if the old one need not leave after all.
A fault overtakes a planned move. All that this needs is in the log, so a new leader goes on where the last one stopped.

| Rejected | Why |
|---|---|
| Nothing new in the log: take a reserved circuit for a drain's if its pair has one on a drained part | A new job whose pair has a planner's circuit there would never be forced in. An undrain could not give the job its old circuit back |
| Put the new circuits in `circuits`, and list the old ones apart | While the drain waits, the job would be counted as dark, and its renewals would never be `done` |
| Let a restart wait until every job has moved | A job that uses every spine would stop all restarts |

None of these was built.

## What is left

A job that fits only if its own circuits are rearranged cannot keep them all meanwhile. If other traffic then blocks one of the new ones, the job is partly dark for a second, and goes back.

The search is a random walk with a limit. On duplex or cabled fabrics it can miss a placement that exists.

# A solver that held up its neighbours

## The problem

A history at 64 ToRs (seed 32588), on a machine at a load of about 70, broke two checks: feeds stood still for 0.5 and 1.3 s, and a ping took 2.1 s.

To repeat it, the recorder and its cluster were kept to four cores, beside two busy loops in sessions of their own. Each row is one run of about a minute, with compilers running too.

| Episodes | Where the links were solved | Longest gap in a feed | Checks broken |
|---|---|---|---|
| `hiccups` | In each host | 0.14 s | None |
| `spine`, `host`, `spine` | In each host | 4.3 s | `bytes_balance` and three of probes |
| The same, at 96 ToRs | Nowhere: the old pooled model | 0.9 s, while the recorder itself stood still for 0.5 | `probes_prompt`, 2 of 61 |
| The same, at 64 | In the first spine's loop, in slices | 0.21 s | `bytes_balance` and three of probes |
| The same | **On a thread of that spine** | 0.24 s | `service_resumes`, 1 of 3 |

## The cause

The first guess was that `SCHED_BATCH` threads wait too long on a crowded core. But the same crowding did no harm while every spine and host was up. With one out, some pairs have no rotor
link of their own, and the solver takes its general path. That was half of a host's profile, and most of it was not counted against the solver's budget of work. The loop that caught up
had no bound either, and ran on the thread that takes feeds and probes.

Moving the solver to a spine, with counted slices, made it worse. A slice cannot end inside one solution, which took tens of milliseconds of processor time, and so most of a second on a tenth of a core.
The hosts then took that spine for dead and reported to the next, which fell silent in its turn. Soon no static or rotor spine was left.

## The cure

The solver has a thread of its own, so its cost can only make rates late. Making the fixed point resumable was the alternative, on paper. It would hold only until the next
expensive case. Rehearsal calls the same solver in line.

The last row's failure is a `status` command that gave up on its connections while it was starved itself. Writes were being accepted in those same seconds.
A later run, with cheaper solutions too, broke no check at a load of about 60.

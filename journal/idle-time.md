# Skipping idle time

## The problem

Idle ToRs still report, and leases and Raft still beat. That costs about 0.05 s for each second at 4,096 ToRs, so two flows a day
apart needed an estimated 70 minutes.

## Options

| Option | Why not |
|---|---|
| Jump every clock | Every lease ends and every host goes stale at once, and an election follows. That is a fault, and not idleness |
| Give each role a way to age its state | Every deadline of every role would have to be sorted into "renewed meanwhile" and "runs out", in code that only a rehearsal calls |
| Let idle roles beat more slowly | Changes the live protocol, and the time to notice a failure |
| Cut when the fabric is seen to be idle | Needs no estimate, but a committed schedule's times are in the log and cannot be moved afterwards |
| Cut the gaps out of the inputs beforehand | Chosen. No role knows of it |

These were compared on paper; only the last was built.

A timer shorter than the time kept after each event behaves as if nothing were cut. So that time must cover the longest one: idle release,
leases after a fault, and the forecaster's memory. The last matters in a less obvious way. Cut to equal lengths, pauses of 10, 20 and 13 s
would look like a period, and the forecaster would get credit for traffic that it could not have predicted.

How long flows take to drain is only an estimate, and a cut in the middle of one would add a day to its completion time. So the rehearsal
checks at each cut that nothing has moved for 250 ms, and otherwise starts again with three times the allowance.

## What went wrong

Cuts were first whole seconds, stretched to at most 3 s to fit other periods. Against a rehearsal with nothing cut, circuits were the same,
but a flow after a gap took 19 µs instead of 14: the rotors' cycle of 35 µs resumed in another slot. The unit may now be up to 8 s.
With that, circuits, stages, flows and bytes are identical in tests with idle release, a schedule, faults and a periodic job.

## Cost

4,096 ToRs unless stated, four threads, one run each at a load average of about 60 on 32 cores.

| Trace | Played | Took |
|---|---|---|
| Two flows a day apart | 2 s | 0.7 s |
| The same on 16,384 ToRs | 8 s | 5.0 s |
| A flow of 1 kB each minute for an hour | 118 s | 21 s |
| A flow of 1 GB each minute for an hour | 472 s | 84 s |

Version 0.3.0 played about 5 s a second under that load, which makes 11 minutes for either hour. A gap's length is now free, but each gap has a price,
and most of it is the forecaster's 7 s. Lowering that needs a way to age the forecaster alone.

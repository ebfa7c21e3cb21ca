# A day of light traffic

## The problem

[Idle time](idle-time.md) was skipped only after a second of settling, and 7 s if the forecaster could have learnt something. A day with
a flow every 2 s was therefore played for at least 43,200 s. An idle second costs about 0.05 s at 4,096 ToRs, so that is over half an hour.

## Options

| Option | Outcome |
|---|---|
| Make an idle second cheaper | Its profile is flat: reports, collectors, the forecaster and heartbeats, none over 7%. A factor of 200 was needed |
| Rehearse pieces of the day side by side | At best the number of cores, and idle circuits would not carry over |
| Settle for a millisecond after traffic that the controller never acts on, and check that it did not | Chosen |

Settling is for the controller. Traffic that gets no circuit needs only its own drain time and the rotors' phase. Cuts among such traffic are
whole rotor cycles. Keeping the phase of the emulator's 5 ms steps too would have made the unit 80 ms at 4,096 ToRs, and the day 20 times slower.

What is light is a bet. The first attempt takes anything that one link carries in a dark time, since single flows of 2, 10 and 100 MB got no
circuit at 512 ToRs, and one of 1 GB did. The second takes 100 µs of a link. The third is the old rule.

## What went wrong

- The first check compared epochs from cut to cut. Polls lag by up to 400 ms, which is hundreds of such cuts, so the last cut before heavy traffic went
  unchecked. The cuts now list where they expect no circuit, and the recorder checks every circuit and every flow against them.
- Bytes were summed "since the last rest", and rest began only after the forecaster's 7 s. One heavy flow thus made all later light ones heavy.
- With every gap at its least, a minute of traffic was over in three polls, and its time series had three rows. The gaps now share 60 s of played time,
  so a trace with under 60 of them is rehearsed exactly as before.

## What it gains, by itself

43,200 flows of 1 kB to 1 MB between random pairs, on one thread of a busy machine:

| ToRs | Played | Took |
|---|---|---|
| 64 | 64 s | 2.9 s |
| 4,096 | 94 s | 17 s |

Against a rehearsal with nothing cut, at 8 ToRs, circuits and stages are identical. Of 200 flows a few differ, by up to 10 µs, and the bytes by path by up to 1.4%.
A day of flows that do get circuits, less than 7 s apart, is still played in full.

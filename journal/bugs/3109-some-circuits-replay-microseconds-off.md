# 3109. Some circuits of a recorded schedule replay microseconds off (open)

**Found by** a model that tested the fix of bug 2512, of which this is what is left.

**How it shows.** On `squeeze` at 16 ToRs, three or four seeds of twelve have up to ten circuits that are 6 to 190 µs off. That is with `fill_from_percent = 0` in both engines, and with duplex links in the fast one.

**Cause.** The time that processes take for their other messages. In seed 2, a stage of one change was proposed at the same microsecond in both runs, and its circuits went down 12 µs apart, which is two messages.
With `rehearsal.message_us = 0`, ten seeds of each kind replay exactly. So the schedule is right, and the first guess, that it reorders a stage's changes, was wrong.

**Why it stays.** A schedule says when each stage was proposed. A leader that follows one does not send and receive the same other messages as one that plans, and a stage's messages wait behind those.
Moving a stage's time cannot mend that, as one of its switches may be late and the others not. It would take a time for each message in the file, or a rehearsal in which a leader's messages cost nothing, and that would make all its figures too good.

**In the full engine it no longer shows.** Its strict expected failure began to pass. At `a6789b72`, 8 of 30 seeds differed, and at `046ca2e4` none of 130 did.
The likely reason is that links at rest now share a heartbeat, so that a stage has few other messages to wait behind. That was not traced, and the cause above remains. That case must now pass.

**Test.** `tests/e2e/test_replayed_times.py`, a strict expected failure for the fast engine, and the same with messages that take no time, which passes.

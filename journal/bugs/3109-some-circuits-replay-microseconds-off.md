# 3109. Some circuits of a recorded schedule replay microseconds off (open)

**Found by** a model that tested the fix of bug 2512, of which this is what is left.

**How it shows.** On `squeeze` at 16 ToRs, three or four seeds of twelve have up to ten circuits that are 6 to 190 µs off. That is with `fill_from_percent = 0` in both engines, and with duplex links in the fast one.

**Cause.** Not traced. Most gaps are multiples of one message's cost. In one case the two runs' schedules were equal, so a guess is that a stage's changes come in another order than its file keeps.

**Test.** `tests/e2e/test_replayed_times.py`, a strict expected failure.

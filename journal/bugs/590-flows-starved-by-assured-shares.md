# 590. A small flow could wait milliseconds beside a large one

**Found by** replaying a job's played trace, which should take as long as the job did.

**How it showed.** On an electrical network of 3,200 Gb/s, a flow of 5,395 bytes took 4,311 µs in both engines, and 4 µs in the job. The flows' times
added up to 16% more.

**Wrong guess.** That a job's short windows tell the meter of flows too soon. The gap was the same with no circuits at all.

**Cause.** The link model keeps its own picture of each ToR's flows, and assures each pair that it knows a rate. It moves a flow's start to that of its
stretch, so it can take a flow for done while the sender still has bytes of it. It then assures the whole uplink to the other pairs, and
`allot` gave the forgotten flow only what they left: nothing, until one of them ended. Jobs escaped because each of their rows starts a stretch.

**Fix.** Before assured rates are dealt, each queue of flows that the model does not know keeps an equal turn of every path.

**Test.** `test_rows_start_on_time_and_take_as_long_as_in_the_full_engine` in `tests/e2e/test_jobs.py`, whose electrical case failed.

**What it did not explain.** On the default spines at 16 ToRs, one mix of eight still takes 8% longer in the full engine than as a job. Packets side with the job:
its large flows' median is 0.3% from theirs, and the full engine's 9%. So that case is now tested against packets.

# 154. A paused host made a dip and then a peak in the time series

**Found by** a model that was fixing the rate model.

**How it showed.** In a live run of 64 ToRs, one host was paused for 400 ms. Delivered traffic fell from 97 to 9 Tb/s, and after the pause rose to 428 Tb/s, over links of 410.
A rehearsal showed the same shape, within the links.

**Cause.** A row held the bytes that hosts had counted since the row before. But a host that resumes counts its whole pause at once, and the others wait up to 50 ms for the
link model and then catch up. The recorder spread a silent node's growth over its silence, which missed what that node sent to the others, and all that it did after its first reply.

**Fix.** Hosts keep accepted and delivered bytes by the round in which they moved, and tell an observer in events. The series is made of those. A frame already names its rounds; a flow's
bytes go by when its receiver served them. The same run now stays between 89 and 97 Tb/s. The series no longer trails the trace, except for drops, which still go by when they were counted.

**Cost.** A new kind of event, a few in each reply to the recorder.

**Tests.** `test_the_time_series_stays_within_the_links_when_a_paused_host_resumes` (live) and `test_a_pause_that_loses_little_leaves_steady_traffic_level`. Both failed first.

## Seed 2178 of the test of physical limits

It failed every time, and had another cause. Of 12,000 seeds, seven delivered up to 9% more than a receiver's rotors can carry. Flows get what streams leave of a round, and
frames that come too late for their own round take room in the present one. When they needed more than it had, the rest was forgotten, while each round with few late frames gave its room away.
The rest is now carried forward. Four of the seeds run as `LateFrames/PhysicalLimits`.

Five other seeds of the 12,000 still fail. In them a few flows of 1,000 bytes reach one ToR within the first 200 ns, which its links need up to half a microsecond for. A receiver takes changes that come within
250 ns for each sender together, to bound its work, and results give whole microseconds. That was left.

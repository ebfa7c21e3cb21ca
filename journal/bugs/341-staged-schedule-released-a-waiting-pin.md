# 341. A staged schedule let a waiting pin cut a circuit whose traffic had no other way

**Found by** a model that tested schedules, drains and pins. The fix of [149](149-staged-schedule-stalls-pin.md) caused it.

**How it showed.** A pin waited for room. A staged schedule for the next day, on another spine, made it go ahead at once, and about 10 Gb/s were dropped from then on.

**Cause.** Beside a staged schedule the leader staged waiting pins itself, with no look at traffic.

**Fix.** That path is gone. A waiting pin is work for a planner, as a drain is: the usual one between distant steps, and the one that follows the steps when they are close.

**Cost.** A planner's memory and work while a pin waits beside a staged schedule.

**Test.** `PinBehindTraffic` in `tests/sim/waiting_steps_test.cpp`. The tester's script passes.

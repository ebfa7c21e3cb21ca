# 3275. `record` invented traffic for a silent agent

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** An outside agent counted 19 GB and died. The trace had 112 GB, and said that all was heard. A stall of 3 s was filled likewise.

**Cause.** A driver repeats the last rates while its counters are late, for the planner's sake. The host went on answering the recorder, and each answer vouches for the rates up to its time. The Linux driver did the same, for up to a minute.

**Fix.** The host holds a recorder's question while the counters are late. If they come back after over a second that nothing counted, it forgets the changes that it kept, so the recorder leaves that time empty and counts it as unheard.
Two simpler ways were rejected on paper. Dropping the question would starve the recorder of a ToR whose reads are often a little late. Starting anew after each late read would lose true changes on any busy machine.

**Cost.** An outside agent that reports less than once a second was recorded as unheard, until the fix of bug 3282. The wire is unchanged.

**Test.** `test_the_time_of_a_silent_agent_is_recorded_as_empty_and_unheard` in `tests/e2e/test_outside_agent.py`.

# 3110. A drained ToR that sends in bursts was safe once its agent went

**Found by** a model that tested the fix of bug 3048.

**How it showed.** A drained ToR sent for 5 ms of every 20. Its agent died between two bursts, and 0.15 s later it was `safe` for good. So was a drained ToR that received those bursts.

**Cause.** The host went by its one last read, both for the rates that it repeats and for whether it was idle.

**Fix.** A pair is idle only once it has been measured idle for `quiet_after_ms`. Until then it is repeated at 8 Mb/s through a silence, and keeps its ToR's drain in use after the rates lapse. Linux ToRs share the code.

That was half of it. A host remembered for `quiet_after_ms` to which drained ToRs it had sent, but a drained ToR's own sending was judged by its newest row. So the sender was still `safe` for 0.8 s, from the last burst until a row showed the 8 Mb/s, and would have been in any lull. `OwnTrafficWatch` now remembers both ends of a pair.

**Not chosen.** Repeating the last burst's rate would ask for circuits for pairs that had just ended, at every stall of an agent.

**A wrong guess.** One packet a step was too little: rates are whole Mb/s, and it rounded to none.

**Cost.** A ToR whose agent goes within `quiet_after_ms` of its last byte is treated as one that was sending.

**Test.** `test_a_drained_tor_is_not_safe_once_an_agent_goes_between_bursts`, seen to fail first, and for the sender again before the second half.

# 4182. A forced change took the fibre of another in its schedule

**Found by** the fault simulation, on seed 3951.

**How it showed.** Two links of one schedule waited for fibres of the same bundle, and the request was repeated with force. Only one link was made. The request ended as `replaced`, though no later one had come.

**Cause.** The leader gives the planner one list, of the forced changes and the circuits in their way. The planner offered the fibre of anything on that list for nothing, unless it was a pin.
So the second link evicted the first, which had been drafted a moment before and was no longer pending.

**Fix.** To a change of a schedule, force does not cheapen the fibre of a circuit that the same schedule has made. The second link now takes that of the circuit which the leader chose for it.

**Wrong guess.** That the rollout was called finished too soon. The planner really had nothing left.

**Cost.** A lookup for each half of a circuit that is priced for an operator's change.

**Test.** `test_forced_changes_of_one_schedule_leave_each_other_their_fibres` runs the seed, which failed without the fix.

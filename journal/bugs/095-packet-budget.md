# 95. The leader passed its packet budget

**Found by** a run on many machines, as the journal records. Partly fixed.

**How it showed.** At an MTU of 1,500 the leader took 26,000 packets a second, against a budget of 25,000.

**Cause.** Pacing counted writes, and did not pace collectors toward replicas at all.

**Fix.** A write is charged for its packets, up to three, and collectors keep the leader's pace. The cap is needed because a write takes all that is queued: with none, a connection whose bytes pass its share would wait ever longer.

**Still open.** In 32 namespaces, with 1,024 ToRs of `drift`, the budget cut to 3,000 and a loaded machine, the leader's peak fell from 5,465 to 4,482 (one run each, and the second build had other changes too). That is still over. The switch
that runs the link model took over 50,000 in both runs, and hosts over 25,000, in emulation's own messages. A true ceiling has to shed bytes. Collectors could, as they merge rows; that is the next thing to try.

**Cost.** A connection that writes several packets at once waits up to three gaps, not one. What that does to retarget time at the default budget was not measured.

**Test.** `PlacementTest.TheLeaderStaysWithinTheBudgetWhenEachWriteTakesSeveralPackets`. No test shows the rest, which needs a network of small packets.

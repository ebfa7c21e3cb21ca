# 318. Repeats of a restore kept a leader in office that had no majority

**Found by** the fault simulation, at seed 3,419 of `eab740eb`.

**How it showed.** Both followers lost power during a restore. They could count again only after an election, but the leader never stepped down, for as long as the operator repeated the request.

**Cause.** A request that may hold the replicas up, such as a restore or a large drain, gives the leader 500 ms in which it does not ask for a majority. Each repeat gave it 500 more.

**Fix.** A leader takes more time only if a majority has answered since it last did. That only makes it step down sooner, which the models allow at any moment, so they did not change.

I first suspected that the election timeout had grown. A trace of the leader showed 10 ms, and the grace always ahead of its clock. My first test passed without the fix, because it looked only after the repeats had ended.

**Cost.** By reading, two very long jobs in a row can cause an election, if the followers answer nothing between them.

**Test.** `ALeaderThatKeepsExpectingPausesStillStepsDownWithoutAMajority` in `tests/consensus/election_test.cpp`.

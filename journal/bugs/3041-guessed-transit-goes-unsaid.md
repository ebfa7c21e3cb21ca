# 3041. A run does not say that hosts guessed their transit

**Found by** a model that tested the live path, as a part of [2455](2455-a-dead-host-swamped-the-link-model.md).

**How it shows.** After 100 ms with no answer from the link model, hosts guess their transit and relay nothing over circuits. Drops can then be far too high, and no warning says why.

**Cause.** A host's record had no count of what it guessed.

**Fix.** Hosts count the bytes that they send off their own circuits with no answer. A run warns if those are over a twentieth of all, so a brief stall draws no warning.

**Cost.** One more counter in a host's record.

**Test.** `test_a_run_says_that_the_link_model_gave_no_answer`, which was the expected failure.

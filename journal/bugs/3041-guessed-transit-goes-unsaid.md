# 3041. A run does not say that hosts guessed their transit (open)

**Found by** a model that tested the live path, as a part of [2455](2455-a-dead-host-swamped-the-link-model.md).

**How it shows.** After 100 ms with no answer from the link model, hosts guess their transit and relay nothing over circuits. Drops can then be far too high, and no warning says why.

**Cause.** A host's record has no count of such time. Nothing was tried. The warning must not come with every brief stall of a busy machine.

**Test.** `test_a_run_says_that_the_link_model_gave_no_answer` is expected to fail.

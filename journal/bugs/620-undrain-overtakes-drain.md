# 620. A faults file's undrain overtook its drain

**Found by** a model that tested the equipment, in 8 of 1,500 random cases. A drain that began during an election, and its undrain 15 ms later, were both reported done, and the part stayed drained.

**Cause.** Each entry had its own call, and each call looked for the new leader on its own timer. Whichever found it first reached the log first.

**Fix.** A call does not begin while an earlier one of the opposite kind has neither committed nor ended. Making every call wait for the one before would be simpler, but a hundred drains at one instant would then take a tenth of a second to begin, and their order changes nothing.

**Test.** `test_an_undrain_does_not_overtake_its_drain_during_an_election` in `tests/e2e/test_maintenance.py`.

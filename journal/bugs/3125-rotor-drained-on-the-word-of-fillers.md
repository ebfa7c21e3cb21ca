# 3125. A rotor's drain went untried, on the word of fillers

**Found by** a model that tested drains on real processes. With no static spines, the drain of one of three rotors was safe at once, and 32% of one rack's spread traffic dropped for good.

**Cause.** The estimate found room for twice the traffic over fillers, which skips the trial. The emulation relayed nothing over them.

**Fix.** Only room that needs no relay skips the trial.

**Cost.** More such drains take the 750 ms of a trial.

**Test.** A case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.

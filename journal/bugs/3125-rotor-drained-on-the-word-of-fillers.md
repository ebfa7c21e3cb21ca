# 3125. A rotor's drain went untried, on the word of fillers

**Found by** a model that tested drains on real processes. With no static spines, the drain of one of three rotors was safe at once, and 32% of one rack's spread traffic dropped for good.

**Cause.** The estimate found room for twice the traffic over fillers, which skips the trial. The emulation relayed nothing over them.

**Fix.** Only room that needs no relay skips the trial.

**Cost.** More such drains take the 750 ms of a trial.

**Test.** A case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.

## The restart of a rotor

Suspected from reading, and then reproduced: `cluster restart` found the rotor spare on the same word, and 4.4 GB were dropped. No trial guards such a restart.

**Cause.** The estimate sends spread traffic over a circuit, and on over the relay's rotors. On a small fabric with a rotor out, the emulation sends it on only over static spines.

**Fix.** With no static spine, room that needs such a way does not count for a restart. Ways over two circuits still do.

**Not chosen.** Letting the link model relay there. It reports no spare rotors while it follows each slot, and many results rest on that.

**Cost.** Such a restart waits, or needs `--force`, on large fabrics too.

**Test.** `RestartingWithoutStatics.ARotorIsNotSpareOnTheWordOfFillers`, seen to fail first.

# 770. `--force` did not remove a circuit that relays

**Found by** reading. No release had it.

**Cause.** A schedule's disconnection asked whether the circuit was needed as a relay before it looked at what had been forced. A drain looked first.

**Fix.** A forced circuit is never needed.

**Test.** `FourRelays.ForceTakesOneThatIsNeeded`.

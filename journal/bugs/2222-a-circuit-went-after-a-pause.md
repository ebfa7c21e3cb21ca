# 2222. A pause was `done`, and a loaded circuit went afterwards

**Found by** a model that tested the core.

**How it showed.** A job that had been granted just before took the circuit a second later.

**Cause.** A pause waited only for the stages that had been planned.

**Fix.** It also waits for each granted circuit that can still be built. So does a schedule that pauses planning.

**Cost.** Such a pause takes up to a second.

**Tests.** `JobBesideTraffic.ACircuitThatIsNotBuiltYetIsDarkAndAPauseWaitsForIt`.

# 2210. Reserved circuits that had not been built were not counted as dark

**Found by** a model that tested the core.

**How it showed.** `reservation list` gave `dark` 0 while the job's only circuit waited for a port.

**Cause.** The count looked only at senders that a switch reported as dark, and a switch knows nothing of a circuit that has not been staged.

**Fix.** Every circuit that is not lit is counted.

**Cost.** A status looks at each reserved circuit.

**Tests.** `JobBesideTraffic.ACircuitThatIsNotBuiltYetIsDarkAndAPauseWaitsForIt`.

# 3012. A pin to a failed port took a needed circuit

**Found by** a model that tested with a record of requests. The pin never lit, 12% dropped, and nothing was blocked.

**Cause.** The new circuit was credited with the traffic that it would have carried.

**Fix.** A circuit that is known to be broken gains nothing, and stands in for no other.

**Cost.** Such a pin waits for room, or for the repair.

**Tests.** `FailedPorts.ACircuitThatCannotLightGainsNothing`.

# 560. A drain waited for relayed traffic that could not exist

**Found by** `SpoiltSpineInUse.ADrainDoesNotCountOnIt`, before any release had it.

**How it showed.** A pair had a circuit to spare, and its receiver was overloaded by others. With the only rotor drained, the spare circuit's drain waited for ever.

**Cause.** The planner took any circuit with room into a full receiver for a last hop. But a relay needs two hops, and this circuit's sender had no rotor and no circuit coming in.

**Fix.** A circuit counts as relaying for one end only if its other end has a rotor in service, or a circuit that leads on.

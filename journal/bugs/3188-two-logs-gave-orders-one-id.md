# 3188. After a lost log, a drained rotor was called safe while a host still routed over it

**Found by** a model that read the code, and repeated it on real processes.

**How it showed.** A host was off while every log was lost. The new log drained another rotor than the old one had. The host kept the old drain, and its word was read as clearing the new one.

**Cause.** Hosts tell orders apart by an id. That was the request's, or else made from a count. A new log has the same counts again, and clients may repeat their ids in it.

**Fix.** The id is a checksum of the drains, the settings and the count. Orders with one id then say the same.

**Cost.** After the upgrade, hosts may take their present orders once more under a new id.

**Test.** `LastingDrains.AHostThatMissedTheLossOfTheLog...`, seen to fail first.

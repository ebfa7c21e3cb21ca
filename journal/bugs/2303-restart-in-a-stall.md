# 2303. A switch's restart went ahead while a host stalled

**Found by** a model that tested the core. A receiver's host stalled for 0.4 s, and a restart that had to wait dropped traffic.

**Cause.** `RestartRoom` called any circuit spare whose end was unreached just then.

**Fix.** It uses the drain's own rule, in `CircuitFaults::is_dead`: [demand by its peak](../demand-by-its-peak.md).

**Cost.** A switch whose needed circuits have only just broken can be restarted without force only after two leases and a second.

**Tests.** The restart cases of `AtItsPeak`.

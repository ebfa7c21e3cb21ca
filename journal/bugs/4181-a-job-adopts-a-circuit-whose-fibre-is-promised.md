# 4181. A job adopted a circuit whose fibre was promised to another

**Found by** the fault simulation, on seed 302, once shorter rests had changed its course.

**How it showed.** Planning was paused on a cabled fabric. A job changed its pairs, and a new circuit waited for the fibre of its old one. A second job then asked for the old pair, and was granted that very circuit.
The bundle now had more reserved circuits than fibres. The first job stayed short of a circuit, and the next leader took it from the job as one that the equipment could not carry.

**Cause.** While planning is paused, a job may adopt any wired circuit of its pair. The search checked that no pin or job waited for that circuit's ports, but not for its fibre.

**Fix.** A circuit is adopted only if its bundle has fibres for it, the pins, the jobs and the others that are adopted. Circuits that the policy made were already checked so.

**Cost.** None unless the bundle is overfull.

**Test.** `ReservedFibres.NoJobAdoptsACircuitForWhoseFibreAPinWaits`, one-way and duplex.

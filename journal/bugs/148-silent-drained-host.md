# 148. A drained host that the leader could not hear used spines that were called safe

**Found by** a model that tested the core.

**How it showed.** A host's ToRs were all drained, and it was cut off from collectors and replicas. Drains of the rotors then ended `done`, and it sent 3 GB over them.

**Cause.** The leader took a silent host whose ToRs are all drained to be switched off, so that maintenance of one does not block all other drains.

**Fix.** It now asks for evidence. The other hosts know from the spines whom those hear, and list in their reports the drained hosts that none does. A silent host is off only if all who report list it.

Passing the drains to that host through the spines would also have worked, but needs a second path for orders, with its own ranking.

**Cost.** Two bytes in each periodic report for each drained host that is off. A drained host that is on, and cannot report, holds up drains of static and rotor parts, and is named.

**Test.** `LastingDrains.ADrainedHostCountsAsOffOnlyIfTheSpinesDoNotHearIt`.

# 3157. A port that was forbidden everywhere closed a sound circuit

**Found by** a model that tested the fix of bug 2819. It was never released.

**How it showed.** A firewall dropped one port from all interfaces. With a rule at ingress, or a try every 5.5 s, a sound circuit was closed for longer and longer, and `status` had a false trouble.

**Cause.** Static interfaces were counted after the ingress hook. And a closure in which they showed nothing counted against the circuit.

**Fix.** Both kinds are counted at ingress. A circuit is blamed only if traffic between the same addresses has then come by a static interface, and passed. A closure that shows nothing excuses so much loss for a time that grows.

**Not chosen.** A least count of packets. One connection that cannot open sends as few as a health check does.

**Cost.** One more set update for each packet on a circuit.

**Tests.** `LinuxDriverTest.KeepsACircuitWhosePacketsAreDroppedAsTheyEnterAnyInterface`, `BlamesNoCircuitForRareDropsWhileOtherTrafficPasses`.
Each was seen to fail without the fix.

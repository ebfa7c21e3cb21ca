# 4101. Gateways for control were paced for spines that they do not reach

**Found by** `PlacementTest.PacingKeepsTheBusiestRolesWithinTheBudget`, at 1,000 machines, once [gateways were divided](../any-route.md).

**How it showed.** A switch could write to a gateway 334 times a second, where the test wants over 400. So an urgent message could wait 3 ms.

**Cause.** Half of the gateways now carry all control, so each has 37 hosts in place of 19. Its budget was still shared with the 48 static and rotor spines, to which it has no connection.

**Fix.** Such a gateway counts only the demand-aware switches. That gives just over 400 writes, against 450 before the division.

**Test.** That test, unchanged.

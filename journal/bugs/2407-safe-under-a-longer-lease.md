# 2407. A spine was safe under an earlier, longer lease

**Found by** a model that tested the connectors.

**How it showed.** After `lease_ms` went from 5,000 to 500, a drain was done while an outside ToR could send for 3 s more.

**Cause.** A restarted host outwaited only the lease in its own settings.

**Fix.** The `outside-agent` record holds the longest lease that may still run.

**Cost.** A record of 0.7.0 has no lease, so the restart that upgrades is covered only if `lease_ms` is not shortened in it.

**Test.** `OutsideDriverTest.OutwaitsALongerLeaseThatAnEarlierProcessGranted`.

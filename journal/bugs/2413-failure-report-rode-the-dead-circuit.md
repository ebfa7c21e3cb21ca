# 2413. A failure report was sent into the failed circuit

**Found by** a model that tested the connectors.

**How it showed.** The pair was cut off for 5.4 s.

**Cause.** The cluster's own connections were diverted with the rest.

**Fix.** TCP to or from the address and port of any process or device stays off circuits. The gap is now 0.01 s.

**Cost.** Names are looked up once, at the agent's start, for 2 s at most.

**Test.** `LinuxDriverTest.KeepsTheClustersOwnConnectionsOffCircuits`.

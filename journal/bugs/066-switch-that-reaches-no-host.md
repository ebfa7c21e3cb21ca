# 66. A switch that reached no host got every new circuit

**Found by** a model that tested the data path.

**How it showed.** The switch answered the leader and turned its mirrors, but could confirm nothing. The need was never met, though another spine was free, and `explain` said "is lit".

**Cause.** A switch's status said nothing of its sessions.

**Fix.** It lists the hosts that have not answered it for `quiet_after_ms`, or that can receive nothing from it. If such a host goes on reporting for as long again, the leader gives the planner its
ports on that spine as failed, and the rest is as for a failed port. The wait keeps the circuits of a host that has only just started or woken. A host that does not report is left to the rules for dead ones.

Two faults of the planner showed on the way. It freed a failed port whose circuit was idle, and built there again. And it looked at every failed port in each plan, which was fine for a few, and not for a whole switch's.

**Cost.** Two bytes in a status for each such host. The pair is served after about twice `quiet_after_ms`.

**Tests.** `CutOffEnd.ItsPairGetsACircuitOnAnotherSpine`, `Links.ExplainDoesNotCallACircuitLitThatItsSenderCannotBeToldOf`, `FailedPort.NothingIsBuiltThereInPlaceOfAnIdleCircuit`.

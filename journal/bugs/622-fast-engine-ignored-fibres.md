# 622. The fast engine moved a circuit onto a fibre that was still held

**Found by** a model that tested the equipment, with an outside check of `circuits.csv`, on about one own cabling in 20. The summary said that no circuit was impossible.

**Cause.** The engine's switches waited for a move's two ports, and knew nothing of fibres. The planner keeps within each bundle, so the circuits were right, but one that took over a fibre could start up to a commit too early. Our own scorer checked only ports, and so missed it.

**Fix.** A move also waits for the first fibre of its bundle to be released. The scorer counts each bundle's holders, for every engine and for live runs.

**Tests.** `FastCabledSwitches.AMoveWaitsUntilAFibreHasBeenReleased`, and `ScorerTest.FindsMoreCircuitsThanFibresBetweenTwoDevices`.

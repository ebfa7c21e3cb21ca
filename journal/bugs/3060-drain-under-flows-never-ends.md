# 3060. Under light flows, a drain never ends

**Found by** a model that tested the fixes of planning.

**How it shows.** With `flows` at a fifth of the load, the drain of one of 16 demand-aware spines waits until it is forced. On a smaller fabric `cluster restart` gives up too. 0.7.0 takes 0.3 s, and drops nothing.

**Cause,** by reading. The fix of 2301 wants room for each pair's peak. A flow sends as fast as it can, so its peak is high, though it would only slow down on a narrower path.

**Fix.** Peaks that do not fit even with the circuit say nothing of it. If the present rates surely fit without it, it is tried until the traffic is back, or for five seconds: see [demand by its peak](../demand-by-its-peak.md#what-is-worth-a-trial).

**Cost.** Such a drain takes about five seconds, where 0.7.0 took 0.3.

**Wrong guesses.** Counting only rates that last would take a stream's short bursts for room. Nothing in a row tells a flow from a stream.

**With real ToRs** no trial sees the drops inside the always-on network. So the peaks must have missed by a whole link for five seconds, as for the restart of a rotor, and the present rates must surely fit. The test is `RealTors.ADrainEndsUnderFlows`, which was not run without the fix.

**Left over.** With real ToRs, flows whose peaks fit with the circuit but not without it look just like a stream that needs it, and the change waits.
No rule on the reports can end it without also ending the drain of that stream's circuit, whose drops inside the always-on network no trial would see. It would take a ToR's word that its traffic can slow down.
`RealTors.ADrainEndsUnderFlowsWhosePeaksFitOnlyWithTheCircuit` is expected to fail.

**Test.** `test_a_drain_of_one_spine_ends_under_light_flows`, which failed before.

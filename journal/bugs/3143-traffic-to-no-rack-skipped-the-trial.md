# 3143. Traffic to no rack made a drain skip its trial

**Found by** a model that tested the connectors.

**How it showed.** A Linux ToR sent 0.6 Gb/s on a circuit, and as much to storage by its static link of 1 Gb/s. The drain was safe in 0.1 s, and 17% dropped from then on.

**Cause.** A trial was left out if all reported traffic would fit on one static link. Real ToRs report only what they send to other racks.

**Fix.** That shortcut is taken only with emulated ToRs.

**Cost.** A drain of a lightly used circuit takes one trial longer.

**Test.** `test_a_drain_keeps_a_circuit_whose_traffic_would_drop`.
It was seen to fail without the fix.

The same held for [controllers that started before the ToRs became real](3137-drain-swapped-in-a-circuit-that-refused-the-traffic.md#controllers-that-started-before-torstoml-was-written).

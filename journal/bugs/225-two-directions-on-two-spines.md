# 225. Linux ToRs whose carrier needs light get a pair's two directions on different spines

**Found by** a model that tested the newest fixes.

**How it shows.** There is no fault, two spines, and heavy traffic both ways. The planner lights 0->1 on one spine and 1->0 on the other. Each sender has carrier only on the spine where it receives,
so neither circuit carries a packet. They had not moved after 14 s. `status` names the interfaces, and the traffic takes the always-on network.

**Cause.** The planner does not know that such a ToR can send only where it also receives. Both receivers have carrier, so `ReceiverWatch` gives nothing up.
The case of [173](173-no-carrier-no-circuit.md) had one spine, where both directions always meet.

**How often.** For 3 of 4 pairs, in 2 of 2 runs. With carrier on all the time, every circuit carries. Before the fix of 173, such ToRs got no circuit at all.

**Fix.** A ToR whose circuit has had neither carrier nor incoming light for 1 s is confined for 10 s to the spines where it has either, if there are any. The ToRs whose light it moves to wait another second.

Three simpler rules fail on paper:

| Rule | Why not |
|---|---|
| A port with no carrier has failed | That is bug 173: nobody sends first |
| It has failed if the ToR has carrier elsewhere | Both directions move at once, and swap for ever. Two ToRs that each have a circuit can never start another |
| Give up one port at a time, as for receivers | With 16 spines, the two directions meet only by chance |

**Cost.** Such a pair takes the always-on network for its first second. Traffic that goes one way only still gets no working circuit from such a ToR, as nothing sends it light.

**Tests.** `CarrierNeedsLight.ARingMeetsOnOneSpine`, for rings of 2 to 6 ToRs, and `test_a_sender_whose_carrier_needs_light_gets_its_circuit_where_it_receives` in `tests/e2e/test_unusable_circuits.py`.

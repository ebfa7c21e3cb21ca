# 225. Linux ToRs whose carrier needs light get a pair's two directions on different spines

**Found by** a model that tested the newest fixes.

**How it shows.** There is no fault, two spines, and heavy traffic both ways. The planner lights 0->1 on one spine and 1->0 on the other. Each sender has carrier only on the spine where it receives,
so neither circuit carries a packet. They had not moved after 14 s. `status` names the interfaces, and the traffic takes the always-on network.

**Cause.** The planner does not know that such a ToR can send only where it also receives. Both receivers have carrier, so `ReceiverWatch` gives nothing up.
The case of [173](173-no-carrier-no-circuit.md) had one spine, where both directions always meet.

**How often.** For 3 of 4 pairs, in 2 of 2 runs. With carrier on all the time, every circuit carries. Before the fix of 173, such ToRs got no circuit at all.

**Open.** Its test is expected to fail: `test_a_sender_whose_carrier_needs_light_gets_its_circuit_where_it_receives` in `tests/e2e/test_unusable_circuits.py`.

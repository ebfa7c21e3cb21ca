# 2311. A drain of a needed static or rotor spine does not wait

**Found by** a model that tested the core. It was called safe, and 2.6% dropped.

**Cause.** Hosts route around such a part as soon as its drain commits, and nothing checks room.

**Fix.** The hosts hear of such a drain only once the leader expects room, and get the part back if traffic drops: [room for rerouting](../room-for-rerouting.md), which has the costs.

**Test.** `test_a_drain_waits_while_its_rotor_is_needed`, which failed before.

# 188. A dead device and a dead ToR agent blocked drains

**Found by** a model that tested the clients and connectors.

**How it showed.** Neither the dead spine nor the dead ToR could be drained: "switch:2 does not answer, and tor:3 may still send on its circuits".

**Cause.** The fix of 146 counted a switch that has lost its device as silent, and a silent switch needs every host's word.

**Fix.** Such a switch has said that no ToR holds a grant, and it knows the committed wiring, so it will give none on the drained part. That is now enough.

**Cost.** None.

**Test.** `test_a_dead_device_holds_up_no_drain[beside_a_dead_host]`.

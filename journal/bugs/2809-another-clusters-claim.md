# 2809. An idle agent does not notice another cluster's claim

**Found by** reading bugs 432, 296 and 433.

**The claim.** A second agent claims the device and outwaits `timeout_ms`, and the first still calls its circuits lit. It stops only when the device reports a move.
gNMI tells who is master only in the answer to a Set. A Set each second would notice in time, but bug 432 removed that, as SONiC may save its configuration after each.

**Fix.** SONiC's handler checks the election id first, and saves only after a Set that succeeds. So the agent sends a Set that must fail, for a module that no device has, and looks only at why it fails.
Such calls are left out while a login is in doubt. A first try without that rule spent one more wrong password, which `test_a_password_that_is_refused_as_unknown_is_held_back` caught.

**Cost.** A refused Set each second, which a device may log and count. A server that checks paths before ids shows nothing, as before.

**Test.** `DriverAndDevice.AnIdleAgentLetsGoBeforeAnotherClusterCanMoveItsCircuits`, which was an expected failure. The test of an idle agent now lets that Set pass, and checks that it is refused.

**A stranger's cross-connect** is deleted only if its name is reused between the reading just before the Set and the Set. gNMI has no conditional delete, so no client can close that gap.

**Reordered values** of one leaf look just like a port that changed twice. Only timestamps could tell them apart, and a device's clock may step back, so dropping the earlier stamp could hide a real failure.
The manual therefore asks for a device that reports each port's changes in order.

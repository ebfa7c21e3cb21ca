# 2809. An idle agent does not notice another cluster's claim

**Found by** reading bugs 432, 296 and 433.

**The claim** is reproduced, and open. A second agent claims the device and outwaits `timeout_ms`, and the first still calls its circuits lit. It stops only when the device reports a move.
gNMI tells who is master only in the answer to a Set. A Set each second would notice in time, but bug 432 removed that, as SONiC may save its configuration after each.
`DriverAndDevice.AnIdleAgentLetsGoBeforeAnotherClusterCanMoveItsCircuits` is expected to fail.

**A stranger's cross-connect** is deleted only if its name is reused between the reading just before the Set and the Set. gNMI has no conditional delete, so no client can close that gap.

**Reordered values** of one leaf look just like a port that changed twice. Only timestamps could tell them apart, and a device's clock may step back, so dropping the earlier stamp could hide a real failure.
The manual therefore asks for a device that reports each port's changes in order.

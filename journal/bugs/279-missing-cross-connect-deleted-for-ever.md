# 279. A port failed for good if the device refused to delete a cross-connect that had gone

**Found by** a model that tested the clients and connectors, as a lead. The model that fixed it first made it repeat.

**How it showed.** Someone removed a circuit's cross-connect, on a device that answers `NOT_FOUND` to deleting what is not there. The agent began each repair with that delete, so the port stayed failed.

**Cause and fix.** Those of bug 231. When the configuration shows that the cross-connect has gone, the session goes on as if its delete had succeeded. So it still waits for the light to end,
and a port whose move was given up still rests. Taking `NOT_FOUND` for success would be wrong, as the rest of that Set has not been done.

**Cost.** None beyond bug 231's.

**Tests.** `DriverAndDevice.ACrossConnectThatSomeoneElseHasRemovedIsNotDeletedForEver` and `NorIsOneFromASparePort`.

# 68. One recabled or missing port kept a whole spine down

**Found by** a model that tested the clients and connectors, and one that tried the faults in other projects' public bug reports.

**How it showed.** After a fibre had moved to a spare port, the device refused the new cross-connect, and the agent dropped its contact at each refusal. With one port's row
gone from the state, as when a card is pulled, the agent never made contact again.

**Cause.** The agent ignored a cross-connect from a port that is not cabled, though it held a cabled receiver. And it had one answer to every surprise: end the contact,
which recalls every circuit.

**Fix.** Such a cross-connect is deleted in the Set that needs its receiver. A port that the device does not list counts as failed; only a device that lists no
cabled port on one side is refused. The audit takes a row that has gone as news, since a subscription may not tell of it.

That would still leave any other reason for a refusal. A refused Set has changed nothing, so the session now puts its ports back as they were, and tries them
in halves. A port that is refused by itself counts as failed for a while. Sending each port alone would take 100 s for a burst of 1,000 on a slow device.

**Cost.** A mistake in one cable's name now shows as a failed port, and no longer keeps the agent from its device. A refusal is always blamed on the sender's port.

**Tests.** `DriverAndDevice.AReceiverIsTakenFromAPortThatIsNoLongerCabled` and `APortThatTheDeviceRefusesOrLacksCostsOnlyItsOwnCircuit`;
`Session.ARefusedSetIsTriedInHalvesUntilThePortAtFaultIsAlone` and `APortThatTheDeviceDoesNotListHasFailed`.

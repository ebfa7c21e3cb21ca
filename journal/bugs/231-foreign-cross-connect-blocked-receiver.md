# 231. A cross-connect that someone else made during a contact kept a receiver out of use

**Found by** a model that tested the clients and connectors.

**How it showed.** A spare port was joined to a ToR's free receiver while the agent ran. Every circuit to that ToR was refused, and `status` blamed the senders' ports.

**Cause.** The agent read the device's configuration once, at contact, and repeated a refused Set on that belief for ever.

**Fix.** A port that is refused by itself is now only a suspect, until the configuration has been read again. If that explains the refusal, the agent corrects its belief and tries again at once.
Otherwise the port counts as failed, as before. Ending the contact would also read it again, but stops the whole spine. Following spare ports in the subscription would miss bug 279.

Three neighbours were fixed with it. With no Get, the agent knew of no such cross-connect even at contact, and now takes them from the state. It deleted a cross-connect by the name that it
would have given it, and now uses the name that it has. And `ALREADY_EXISTS`, `FAILED_PRECONDITION` and `OUT_OF_RANGE` are refusals, since only a device's own code returns them.

**Cost.** One reading of the device for each port that is refused by itself.

**Tests.** `DriverAndDevice.AReceiverIsTakenFromASparePortThatGotItDuringTheContact`, `OcsCodecTest.KnowsOtherPeoplesCrossConnectsByTheirOwnNames` and
`Session.ACrossConnectWithAnotherNameIsDeletedByThatName`.

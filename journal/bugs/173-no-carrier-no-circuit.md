# 173. Linux ToRs that have carrier only under light never got a circuit

**Found by** a model that tested the fixes of 54 and 66, which caused it.

**How it showed.** With no fault, and interfaces that have carrier only while the switch sends them light, no circuit was ever built. `status` was healthy.
The lab's virtual cables always have carrier, and so hid it.

**Cause.** No carrier, an interface that is down, and one that refuses every packet were all one value, "takes nothing". The leader took both ports of such a ToR for failed, so no light came to bring the carrier up.

**Fix.** An intake also gives the interface's state. Only one that is down costs both ports. One that refuses every packet costs the receive port. One with no carrier costs neither: its circuit is lit, and is
confirmed when carrier comes. Until then the switch lists the circuit as dark, so a schedule's step does not count on it.

Ignoring carrier altogether would leave a pair on a cut fibre for good, though another spine was free. So `ReceiverWatch`, now `EndWatch`, gives the receive port up after 10 s of light with no carrier, and tries it again a minute later.

**Cost.** A byte in each uplink and confirmation. A pair leaves a cut fibre after 10 s, where it took under one, and uses the always-on network meanwhile. A transceiver that needs over 10 s gets no planned circuit.

**Not covered.** Linux sends nothing on an interface with no carrier, so a one-way circuit from a ToR that receives no light on that spine carries nothing. Its traffic stays on the always-on network, and `status` names the interface.

**Tests.** `Receiver.WithNoCarrierKeepsItsPortsAndGetsItsCircuitOnceLightHasBroughtOne`, `ThatLightGivesNoCarrierIsGivenUpAndLaterTriedAgain` and `ThatRefusesEveryPacketMayStillSendUnlessItsInterfaceIsDown`;
`LinuxDriverTest.SaysWhatEachInterfaceCanReceiveAndWhy`.

# 2452. Bytes arrived over a circuit that was gone

**Found by** a model that tested the live path.

**How it showed.** A ToR with no circuit and a link of 100 Gb/s was delivered 180.

**Cause.** As [2451](2451-idle-relays-were-forgotten.md), the model kept an idle host's old circuit. The relay then sent the bytes another way, and their receiver charged them to no link, as it trusts the model for all that circuits relay.

**Fix.** Besides 2451's, a relay that has had no such circuit for 500 ms passes the bytes on as ordinary ones, which their receiver charges to the link that brings them.

**What failed.** Charging every such byte to its last link invented drops: 0.29% against the fast engine's 0.21% on `drift`. Frames reach a relay a period late, so many find a circuit released that was lit when they were sent.

**Cost.** A model that is out of date can still be believed for those 500 ms.

**Test.** `CircuitRelays.ACircuitThatIsGoneBringsNothing`.

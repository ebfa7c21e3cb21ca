# 2416. Each flooded copy was diverted

**Found by** a model that tested the connectors.

**How it showed.** 621 datagrams were sent, and 2,484 arrived.

**Cause.** The rules were on each of a bridge's four ports.

**Fix.** If several ports of a bridge are listed, the rules go on the bridge.

**Cost.** Frames that such a bridge only switches take no circuit.

**Test.** `LinuxDriverTest.CountsAndDivertsOnceWhatABridgeWouldFlood`.

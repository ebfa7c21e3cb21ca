# 2454. The packet network idled while relays dropped

**Found by** a model that tested the live path.

**How it showed.** Eight ToRs sent 40 Gb/s each to one, beside two static spines and 400 Gb/s of packet network. 43% dropped, and the network carried nothing.

**Cause.** It was offered only what a ToR's uplinks had left. Rotor relays had the same fault, and so had the packet engine.

**Fix.** What full relays would drop or refuse moves to the room that the packet network has left, at both ends and in its core. A demand then sends its relays only what got through, which fits, so nothing is solved again.
In the packet engine, streams pass over a nearly full relay while the network has room for their receiver.

**Cost.** Above 128 ToRs, the sources of such a receiver are solved one by one. The relays' queues stay full, and count in the queueing delay.

**Test.** `PacketNetwork.TakesWhatFullRelaysHaveNoRoomFor`, in both engines.

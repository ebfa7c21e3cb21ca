# 54. A circuit swallowed traffic that its receiver could not take

**Found by** a model that tested the clients and connectors.

**How it showed.** With the receiver's circuit interface down, or its agent and rules gone, a pair was cut off for good, though the always-on network was whole.

**Cause.** A switch confirmed a circuit when it was lit. Only the sender looked at its own interface.

**Fix.** See [receivers.md](../receivers.md). The switch confirms a circuit only while the receiver's session is open and says that it takes something.

Two tests had assumed otherwise. One confirmed a circuit to the very host whose lease it let run out, and now uses a receiver on the other host. The fault
simulation allowed no recall without a commit or a prepare. It now holds such a recall against the switch as soon as the receiver's session of that moment
is seen to go on, since a session that has ended never opens again.

**Cost.** Four bytes in each uplink and confirmation. A circuit stops when its receiver's agent restarts, even if the kernel would have gone on receiving.

**Tests.** `tests/switch/receiver_test.cpp`, `SlowTorAgent.PassesOnWhatEachEndCanReceive`, and the lab.

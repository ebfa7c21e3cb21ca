# 2509. Circuits slowed flows on an oversubscribed packet network

**Found by** a model that tested rehearsals.

**How it showed.** A job that only its servers limit took 13 to 45% longer with circuits than without.

**Cause.** When a circuit came up, a flow that had got less than it offered did not count as changed. So the model added the circuit to its old rate, beyond what the servers bring, and ended it early.
The host sent the rest with no share, at its even part of the core.

**Fix.** Where servers can be the limit, a change of what a flow sends on its circuits draws a new solution. The job takes 200 ms either way.

**Cost.** One solution for such a change.

**Test.** `PacketNetwork.CircuitsDoNotSlowFlowsThatTheirServersLimit`.

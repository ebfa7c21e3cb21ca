# 3141. Beside a waiting drain, a circuit that a fault took never came back

**Found by** a model that tested drains on real processes. Fillers kept its ports, and 9% dropped for as long as the traffic lasted.

**Cause.** Any new circuit of a pair that has one on a drained port passed for its replacement, which may take no filler that is needed. These were needed only because the pair lacked that circuit.

**Fix.** A circuit that the pair would want even beside its drained ones is no mere replacement, and fillers yield to it.

**Test.** `test_a_circuit_that_a_fault_took_comes_back_beside_a_waiting_drain`, which failed before.

# 266. A Set of over 4 MiB took a spine down, and was repeated for ever

**Found by** a model that tested the clients and connectors.

**How it showed.** One step rewired 16,384 ports. The server answered `RESOURCE_EXHAUSTED`, which ended the contact, and the next contact sent the same Set.

**Cause.** Nothing bounded a Set. The emulated device hid it, as it took 64 MiB.

**Fix.** A Set has no more moves than make 3 MiB of text, and the emulated device takes gRPC's default of 4 MiB. For servers that take less, gRPC's "received message larger than max" is a refusal, so the Set
is halved with no loss of contact. The code alone is not enough, as it may also mean that a Set was done and its answer was too large. After any other end of contact under a Set, a timeout too,
the next contact starts with half as many ports, so every contact gets further.

**Cost.** A burst of more than about 6,000 moves takes several Sets.

**Tests.** `DriverAndDevice.ADeviceThatTakesOnlySmallSetsGetsEveryCircuit` and `Session.ASetHasNoMorePortsThanFitInAMessage`.

# 98. `servers_gbps` was passed by

**Found by** a model that tested rehearsal.

**How it showed.** `compare` found a gain where both fabrics had to drop 3.6 GB at one ToR's servers. `capacity` answered 14.6 for a sender that had room for 1.3.

**Cause.** Spread traffic had a book of its own, and only reserved room in the others once its frames had come, which is after the circuits'. At a sender only flows were
limited, in both engines.

**Fix.** Spread frames are charged to each ToR's own book. A sender shares its servers' rate among its streams, the rest waits in the buffer, and the link model is told
the rates after that cut. The packet engine queues streams for the servers' links too.

That left 3.25 GB against 3.61, and `compare` still named a winner. A circuit's last frame reached into the round after the traffic, and took that round's room. With
slow servers, circuits now send a frame each step. Both fabrics drop 3.61 GB.

**Cost.** Only where servers are slower than the uplinks: twice the circuit frames, and a pass over the host's ToRs for each spread frame. Traces whose rows exceed
`servers_gbps` at a sender now drop.

**Tests.** `CircuitsAndSpreadTrafficShareTheReceiversServers` and `ASendersServersLimitItsStreams` in `tests/data_plane/budgets_test.cpp`; the latter also in
`tests/packet/engine_test.cpp`.

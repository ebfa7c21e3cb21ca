# 96. Tiny flows hid an overload

**Found by** a model that tested the data path.

**How it showed.** Fifteen ToRs streamed to one, which dropped 143 GB. With 3 MB of tiny flows added it dropped 2 GB, and received 171% of its links.

**Cause.** A pair had one queue and one kind of frame. Any flow in a frame period marked the whole frame as one that must not be dropped, so its streams passed relays
and the receiver unchecked.

**Fix.** A sender keeps the bytes of flows apart from those of streams, in frames of their own, or as a stated part of a circuit's frame. Streams get the best paths. The
same flag was missing from spread traffic, so slow servers could drop a flow to all ToRs; it is there now.

**Cost.** A pair with both kinds sends up to twice the frames.

**Tests.** `TinyFlowsHideNoOverload` in `tests/data_plane/budgets_test.cpp`; `tests/data_plane/physical_limits_test.cpp`; `ToAllToRsAreNotDroppedAtServersThatAreFull` in
`tests/data_plane/flows_test.cpp`.

# 102. With no spine left, bytes were never dropped

**Found by** a model that tested the data path.

**How it showed.** With both static spines dead, a ToR kept 62 MB for ever, and the run reported promise 5 broken.

**Cause.** Bytes with no path were dropped as they were put into frames. With no uplink at all the budget was zero, so none got that far.

**Fix.** A ToR that has had no rotor or static uplink for a lease drops what waits for destinations without a circuit, flows included, as `no_route`. Dropping at once
would have let a host that is cut off for a moment lose all its flows.

**Cost.** None.

**Tests.** `BytesWithNoSpineLeftAreDroppedWithThatCause` in `tests/data_plane/budgets_test.cpp`.

# 3108. Beside an absent rack, spread rows passed for named pairs

**Found by** a model that tested the first fix of bug 3088.

**How it showed.** With one rack of 64 absent, `squeeze` had a direct share of 0.39 and a p99 of 23.4 ms. With 63 ToRs and none absent it has 0.92 and 12.9.

**Cause.** That fix turned a row to `*` into a row for each installed receiver, so the score and the ToRs' meters took them for pairs' demand.

**Fix.** The engines [spread over the installed racks themselves](3088-spread-rows-reached-absent-racks.md), and the trace stays as it was written. A mark that had hidden the new rows from the score, and a second digest of the trace, went too.

**Cost.** None.

**Tests.** The two on one absent rack in `tests/e2e/test_partly_built.py`. Both were seen to fail first.

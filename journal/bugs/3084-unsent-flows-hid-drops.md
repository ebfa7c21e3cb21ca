# 3084. `capacity` counted flows that were never sent as carried

**Found by** a model that tested rehearsals and imports.

**How it showed.** An unrelated flow of 8 TB raised the scale from 24.9 to 255, at which one ToR was offered three times what its links hold.

**Cause.** A trial whose flows are overdue is stopped. Its drops were divided by all the bytes of the trace, though under 0.1% had been sent.

**Fix.** A trial that ends is judged by the bytes that it delivered or dropped.

**Not changed.** A trace of flows alone has a default limit of 1 s, and a mixed one has none, so adding a row can raise the scale. The two answer different questions, and each prints its criterion. A default for mixed traces would replace the promised answer, the largest scale that drops at most 0.01%, by one that an arbitrary second decides.

**Cost.** Such traces get a lower scale.

**Test.** `test_a_flow_that_is_never_sent_does_not_hide_drops` in `tests/e2e/test_capacity.py`, seen to fail first.

# 3067. A host that stalls before the trace begins is recorded as drained

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** One host stopped for under 2 s as `record` started. The recording had all its traffic, but 4 drains and only 22 of 32 circuits. 0.7.0 keeps them all.

**Cause.** Since the fix of bug 3004, failed parts come from the first survey. A host that answers before the trace begins stays among them. This comes from reading the code.

**Fix.** If the first survey finds anything out of order, `record` surveys again as the trace begins, and goes by that. This covers a switch or a link that comes back, too.

**Cost.** Beside a silent node, a recording of under a second takes a second longer.

**Test.** `test_a_host_that_is_heard_throughout_is_not_recorded_as_drained` in `tests/e2e/test_recorded_requests.py`, which was the expected failure.

# 3068. Without a majority from the start, a rehearsal from a recording sends no drain

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** With two of three replicas killed at 0 ms, the full engine reports a faults file's drain as `unknown`. 0.7.0 says `refused`.

**Cause.** Since the fix of bug 3003, drains wait until the recorded state is set, and the request to resume planning repeats while there is no majority. This comes from reading the code.

**Fix.** A faults file's requests wait only for recorded requests that were waiting, as a schedule does, and not once the cluster has refused those.

**Cost.** None.

**Test.** `test_a_drain_without_a_majority_is_refused_in_a_rehearsal_from_a_recording` in `tests/e2e/test_recorded_requests.py`, which was the expected failure.

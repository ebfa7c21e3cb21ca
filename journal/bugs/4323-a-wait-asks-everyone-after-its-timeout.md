# 4323. `cluster wait` asks every node again after its timeout

**Open.** `test_a_wait_that_hardly_runs_still_times_out` failed once, on two cores. **The cause was found only by reading,** by a model that reviewed the late changes.

**How it showed.** The command had a timeout of 1 s, and ran for 10 ms in every half second. After 30 such turns it had printed nothing. That is [bug 3184](3184-a-starved-wait-outlasts-its-timeout.md) again.

**Likely cause.** Since the fix of [4021](4021-a-new-cluster-waited-in-silence.md), a wait that has timed out calls `refusal_of_replicas` before it prints its error.
That makes a second runtime, shakes hands with every node, and waits for the silent ones, among them the one that made the wait fail. So a starved command pays for its start and its patience twice, and any command overruns its timeout by one survey.

**A fix.** Ask only the replicas, on the runtime that is already connected to them. Or print the error before asking.

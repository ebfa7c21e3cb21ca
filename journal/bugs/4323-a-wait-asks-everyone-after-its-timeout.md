# 4323. `cluster wait` asks every node again after its timeout

`test_a_wait_that_hardly_runs_still_times_out` failed once, on two cores. That was put down to load, wrongly: a model that reviewed the late changes found the cause by reading, and on quiet cores it then failed in two runs of three.

**How it showed.** The command had a timeout of 1 s, and ran for 10 ms in every half second. After 30 such turns it had printed nothing. That is [bug 3184](3184-a-starved-wait-outlasts-its-timeout.md) again.

**Cause.** Since the fix of [4021](4021-a-new-cluster-waited-in-silence.md), a wait that has timed out calls `refusal_of_replicas` before it prints its error.
That makes a second runtime, shakes hands with every node, and waits for the silent ones, among them the one that made the wait fail. So a starved command pays for its start and its patience twice, and any command overruns its timeout by one survey.

**Fix.** The second survey is gone. The wait already asks each replica for its status, so it keeps their refusals, and gives one if no leader has answered.

**Test.** That test, unchanged, and `test_first_start.py` for the refusal.

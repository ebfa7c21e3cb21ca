# 375. A recording missed a drain or a policy that lasted under a second

**Found by** a model that tested the fixes of [200](200-policy-changed-during-replay.md) and [336](336-recording-hid-a-pause-or-drain.md), which left it.

**How it showed.** Two spines were drained in turn during a replay, and the policy was twice `none`, each for under a second. The summary named neither.

**Cause.** The recorder asked for the leader's status once a second.

**Fix.** A replica's record counts the operators' requests that took effect, and the recorder asks as soon as the leader's count rises.

Reading the history instead was rejected on paper: it has requests only as text, and of the settings only the policy.

**Cost.** One more field in a record, and a status request to each replica after a change. A change that is undone within one poll, 20 ms for up to 100 hosts, can still pass unseen.

**Test.** `test_a_recording_names_drains_and_policies_that_last_under_a_second` in `tests/e2e/test_record.py`.

# 3181. `status` took back the folder's note, so a clone lacked a request that was done

**Found by** a model that tested the fix of [3139](3139-clone-lacks-a-committed-request.md).

**How it showed.** `cluster clone` took data from before a pin, after a replica that had caught up from a snapshot came to lead. It also took data from before a `replica remove`.

**Cause.** `status` notes the last request that the leader has applied. A snapshot left that at an earlier one, and a change of members did not count.

**Fix.** After a snapshot the leader names none, which leaves the note alone. A change of members counts.

**Cost.** None.

**Tests.** `LateRepeats.ALeaderThatCaughtUpFromASnapshot...`, and the case `removal` of `test_a_clone_refuses_data_that_lacks_any_request_of_its_folder`. Both were seen to fail first.

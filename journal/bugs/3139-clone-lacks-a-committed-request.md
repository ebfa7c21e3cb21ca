# 3139. A clone lacked a request that was made from its own folder

**Found by** a model that tested the operator's tools.

**How it showed.** `cluster clone` took data from before a drain that had ended `committed`, before notices, or before a schedule whose command was interrupted.

**Cause.** The fix of bug 2116 noted only a final answer of `done`.

**Fix.** Every answer that says that a request has committed gives its place in the log, and the command notes that as it arrives. Notices count as requests, also in what `status` notes.

**Cost.** A second small write for a request that waits, and one for each `notices send` or `withdraw`.

**Test.** `test_a_clone_refuses_data_that_lacks_any_request_of_its_folder` in `tests/e2e/test_cluster_folders.py`, seen to fail first in both cases.

# 3004. A recording took a cut-off spine for sound

**Found by** a model that tested the operator's tools.

**How it showed.** The cluster dropped 22%, and its rehearsal nothing.

**Cause.** A spine counted as failed only if it did not answer the recorder or serve the leader. What the hosts said was not read. Nor were dead hosts, failed fibres, or failed parts whose drain still waited.

**Fix.** `record` uses the function from which `status` has `cut_off`. A spine that no host reaches is drained, and otherwise the ports that are cut off. So are the ToRs of a dead host. Failed fibres are counted among the parts that no drain stands in for.

**Cost.** None. Bug 3043 is what is left.

**Test.** `test_a_spine_that_is_cut_off_and_the_tors_of_a_dead_host_are_recorded_as_drained` in `tests/e2e/test_recordings.py`.

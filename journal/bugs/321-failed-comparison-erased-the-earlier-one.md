# 321. A `compare` that failed erased the earlier comparison

**Found by** the model that fixed [297](297-failed-run-erased-earlier-results.md), which left it.

**How it showed.** After Ctrl-C or a kill, the folder had no verdict, page or settings, and a mix of earlier and new candidates.

**Cause.** Candidates replaced their folders one by one, so the verdict had to go first.

**Fix.** Each candidate is rehearsed into `.heliostat-draft` in its folder. When all have ended, the earlier verdict is removed and the drafts are moved in.

**Cost.** Both sets of results need disk space for a while. After a failure the drafts stay until the next `compare` there.

**Test.** `test_a_comparison_that_fails_keeps_the_earlier_one_whole` in `tests/e2e/test_output_paths.py`.

# 297. A `run` or `rehearse` that failed erased the earlier results

**Found by** a model that fixed bug 235, by reading.

**How it showed.** After Ctrl-C or a kill, the `--out` folder had neither the earlier results nor new ones.

**Cause.** The fix of 235 still cleared the folder at the start of any run whose nodes write a log there.

**Fix.** Every run clears the folder just before it writes its results. Only `nodes.log` and `nodes.json` make room sooner: they are renamed to `NAME.earlier`, and go with the other results.

**Cost.** Both sets of results need disk space for a while, and the earlier `summary.json` is there until the run ends. After a failure, the `.earlier` files stay until the user removes them.

`compare` still removed its verdict first: [bug 321](321-failed-comparison-erased-the-earlier-one.md).

**Test.** `test_a_run_that_fails_keeps_the_earlier_results` in `tests/e2e/test_live_run.py`.

Two unit tests required the erasure, and were replaced. One now requires a failed run to leave every earlier file as it was. The other requires the earlier summary to be durably gone before any new result is in the folder.

# 240. `report` and `crosscheck` took another trace for the same

**Found by** a model that tested the rehearsal commands.

**How it showed.** A trace at four times the speed drew no warning from `report`, and `crosscheck` said that the engines disagreed.

**Cause.** Both compared only the number of rows and bytes.

**Fix.** The summary has a digest of the trace's rows, which does not depend on their order. Older results are compared by their length too.

**Cost.** One hash for each row loaded.

**Test.** `test_a_trace_is_known_by_more_than_its_sums` in `tests/e2e/test_true_verdicts.py`.

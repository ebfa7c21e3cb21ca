# 237. Needs that began with the trace escaped every limit

**Found by** a model that tested the rehearsal commands.

**How it showed.** With steady traffic from time zero and no circuit ever lit, `compare` said that no pair needed one, and passed `--max-missed-share` and `--max-p99-ms`.

**Cause.** The score leaves those needs out, and a null figure passed any limit.

**Fix.** The score gains `with_start`, which has them. Verdicts, rankings and limits use it if there are no other needs. Otherwise its missed share is held to the limit too, and its needs must be met.

**What failed.** Counting them in the main figures would make the p99 that of a cold start, and change every published figure.

**Cost.** A comparison that was just within `--max-missed-share` may now fail.

**Test.** `test_needs_that_begin_with_the_trace_are_held_to_the_limits` in `tests/e2e/test_true_verdicts.py`.

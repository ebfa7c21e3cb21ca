# 218. An import drops frequent updates that are seen twice

**Found by** a model that tested the newest fixes.

**How it shows.** 162's stream, with `--counters increments`. Seen by two unnamed exporters 3 ms apart, 40% of the bytes are kept. With every record of one named
exporter in the file twice, 1.7% are (and 198% if updates are 5 s apart). One unnamed exporter, every 2 s with 20 ms of jitter: 90%.

**Cause.** By reading, `is_frequent_update` compares only neighbours, and a copy between two updates breaks the row.

**How often.** Always. Two exporters that update every 5 s are counted rightly. Before the fix of 162: the same, or worse.

**Open.** Its test is expected to fail: `test_updates_that_two_unnamed_exporters_...` in `tests/e2e/test_true_figures.py`.

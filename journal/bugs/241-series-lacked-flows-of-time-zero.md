# 241. `accepted_gbps` lacked much of the flows that start at time zero

**Found by** a model that tested the rehearsal commands.

**How it showed.** For one flow of 1 GB, the time series had 125 MB.

**Cause.** A host dates a batch early by its feeder's lead, and the recorder dropped the round before time zero.

**Fix.** Those bytes count in the first row. On a standing cluster, bytes from over 20 ms before the start are still left out, as those of another replay.

**Cost.** None.

**Test.** `test_the_time_series_has_the_flows_of_time_zero` in `tests/e2e/test_true_verdicts.py`.

# 218. An import dropped frequent updates that were seen twice

**Found by** a model that tested the newest fixes.

**How it showed.** 162's stream, with `--counters increments`. Seen by two unnamed exporters 3 ms apart, 40% of the bytes were kept. With every record of one named
exporter in the file twice, 1.7% were (and 198% if updates were 5 s apart). One unnamed exporter, every 2 s with 20 ms of jitter: 90%.

**Cause.** A copy was told from an update by a fixed 2 s, with an exception for rows of frequent updates that a copy between two of them broke.
And a count was compared with the sum so far, which a copy of an increment does not equal.

**Fix.** The test came first: known traffic, exported in many ways, and a user who gives an option only when the import names it. The old code failed 583 of 2,000 seeds.

- Two records end together if their ends differ by under a quarter of the time that the earlier one added. That holds at any interval, so the exception is gone.
- With equal counts they are copies. With others, the later one is the connection's last packets if its rate allows that. Otherwise the import asks, or takes the larger of two unnamed views that nearly agree.
- Unnamed records with one start are shared out as a whole, and not one by one.
- With starts in whole seconds, a final total can seem to end before its last parts. Those now come out of it.
- Increments are inferred only from a count that falls twice running. One wrap or restart in a short file used to be enough.

**What failed.** Giving each unnamed record to the exporter whose last one ended nearest breaks a chain wherever a stray copy lies nearer. Splitting near twins into two tracks
mixes the exporters when jitter swaps their order.

**Cost.** More files stop and ask. About 2.5% of the test's recordings must be exported again with their exporters. The manual lists the files that equal those of other traffic, for which no fix exists.
[262](262-import-guessed-unnamed-exporters.md) has what remains.

**Test.** `tests/trace/known_traffic_test.cpp`, and `test_updates_that_two_unnamed_exporters_...` in `tests/e2e/test_true_figures.py`.

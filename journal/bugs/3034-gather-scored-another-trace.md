# 3034. `cluster gather` scored a trace that was not played

**Found by** a model that tested the operator's tools.

**How it showed.** The machines had an old copy with the same bytes. `gather` exited 0, with every need never met.

**Cause.** It compared only the start and the sum of bytes.

**Fix.** A feeder gives its host a digest of that host's rows, and the recorder compares it with its own. A digest of the whole file would have refused machines that have only their own rows.

**Cost.** One more field in `IngressHello` and in `FeedRecord`.

**Test.** `test_a_replay_of_other_rows_with_the_same_bytes_spoils_the_record` in `tests/e2e/test_record.py`.

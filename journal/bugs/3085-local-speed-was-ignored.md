# 3085. `--local-gbps` was ignored by collectives that cross racks

**Found by** a model that tested rehearsals and imports.

**How it showed.** An all-reduce that took 150 ms in one rack took 4 ms over two. A scatter within a rack was 16 times too quick.

**Cause.** Local time was charged only if no flow crossed the fabric, and for the mean rank.

**Fix.** Both importers ask `most_local_bytes` for the busiest rank's bytes, and a collective ends when those and its flows have. The same mistake left out Chakra's uneven all-to-all, and a receive that states no size.

**Cost.** With the option, a Chakra collective or local send takes up to three more rows. The manual's iteration times were measured again, and moved by at most 1.2%, which includes other changes since they were last taken.

**Test.** `test_no_rank_outruns_its_local_speed` and the next one in `tests/e2e/test_job_imports.py`, seen to fail first.

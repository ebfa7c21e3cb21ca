# 335. A later replay reported a fullest buffer of 0 B beside its overflows

**Found by** a model that tested rehearsals and reports.

**How it showed.** The same burst was replayed four times on one cluster. Only the first said that a buffer had been full.

**Cause.** A ToR kept one peak since its boot, which a recording could use only if it rose.

**Fix.** A host starts its peaks afresh with the first batch of each new replay.

**Cost.** One comparison for each batch.

**Test.** `test_each_replay_has_its_own_fullest_buffer` in `tests/e2e/test_record.py`.

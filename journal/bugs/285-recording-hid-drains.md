# 285. A recording said nothing of parts that were drained beforehand

**Found by** a model that tested the rehearsal commands, as a lead.

**How it showed.** A replay with a spine drained gave no warning, and `crosscheck` compared it with the whole fabric.

**Cause.** `drains` lists only those that the run itself asks for.

**Fix.** The summary lists them in `setup.drained` and warns, and `crosscheck` refuses such results.

**Cost.** None.

**Test.** `test_a_recording_names_earlier_drains_and_outlives_a_replay_that_fails` in `tests/e2e/test_record.py`.

# 235. A `replay --out` that failed erased the earlier recording

**Found by** a model that tested the rehearsal commands.

**How it showed.** With the cluster down, it exited 1 and left the folder empty. `cluster gather` shares the code.

**Cause.** The folder was cleared when the runner was made.

**Fix.** On a standing cluster it is cleared just before the new results are written. Clearing it as the trace begins would still have lost the earlier ones to Ctrl-C or a rejected schedule.

**Cost.** Both recordings need disk space for a while, and the earlier `summary.json` is there until the run ends. Bug 297 did the same for `run` and `rehearse`.

**Test.** `test_a_recording_names_earlier_drains_and_outlives_a_replay_that_fails` in `tests/e2e/test_record.py`.

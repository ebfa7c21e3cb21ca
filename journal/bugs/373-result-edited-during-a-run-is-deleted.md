# 373. A result that was edited during the next run was deleted

**Found by** a model that tested the fix of [321](321-failed-comparison-erased-the-earlier-one.md), which brought it to `compare`. `rehearse` had it before.

**How it showed.** `c/settings.toml` was edited while a second `compare --out c` ran. The command exited 0, and the edit was gone. So was a file that was added to a candidate's folder under a result's name.

**Cause.** Files were judged when the folder was claimed, and removed when the run had ended.

**Fix.** They are judged again just before they go. One that is no longer a run's own is renamed to `NAME.earlier`, as refusing then would lose the run.

**Cost.** The earlier results are read twice.

**Test.** `test_a_file_that_is_edited_during_a_run_is_set_aside` in `tests/e2e/test_output_paths.py`.

# 3079. A restart with new wiring was not checked against the drains

**Found by** a model that tested the operator's tools.

**How it showed.** Beside a spine that was drained and off, it exited 0 and left 192 of 240 pairs no path.

**Cause.** Drains, growths and restores pass that check at the leader. An edit reaches no leader until it is in force.

**Fix.** `cluster restart` makes the check, and `--force` does not skip it, since such an edit needs `--force` under any traffic. It also loads `devices.toml` and `tors.toml` against the new file.

**Cost.** None. Processes that are restarted by other means are not checked, and `status` then names the pairs.

**Test.** `test_new_wiring_must_leave_a_path_beside_the_drains` in `tests/e2e/test_restart_settings.py`, seen to fail first.

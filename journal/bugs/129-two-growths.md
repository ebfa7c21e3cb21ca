# 129. Two growths at once left no leader

**Found by** a model that tested the operator's tools.

**How it showed.** Two operators ran `fabric apply` for 24 and for 32 ToRs on one machine. The file got one size and the log the other, and every leader exited.

**Cause.** The log kept one size ([bug 18](018-settings-withdraw-growth.md)), and the command's commit, save and restart could interleave with another's.

**Fix.** The log accepts either size. Commands in one folder also take turns, by a lock on the folder, and each reads the cluster's files only when its turn has come.

**Cost.** A second command waits, for its `--timeout` at most.

**Test.** `NorDoesAnotherGrowth` in `tests/sim/growth_test.cpp`, and `test_two_growths_at_once_take_turns` in `tests/e2e/test_fabric_apply.py`.

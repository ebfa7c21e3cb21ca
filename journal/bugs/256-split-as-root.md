# 256. `cluster split` as root left `machines/` to root

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** The folder's owner could neither read the shares nor write them again.

**Cause.** Files that root makes go to the owner of their folder, but new folders did not.

**Fix.** The folders of shares follow the same rule.

**Cost.** None.

**Test.** `test_root_splits_a_folder_for_its_owner` in `tests/e2e/test_cluster_commands.py`.

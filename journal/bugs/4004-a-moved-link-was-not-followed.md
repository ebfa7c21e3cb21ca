# 4004. A supervisor kept to the old program and the old share after a link had moved

**Found by** a model that ran the product as an operator would.

**How it showed.** The program was started as `current/heliostat`, and `current` was then pointed at a new release. `cluster restart` exited 0, and every process ran the old file. Once that was deleted, a dead process never returned. With a link to the share, a reload read the old share, so no machine found one that had been replaced.

**Cause.** Both paths were resolved once, at the start: the program's by `/proc/self/exe`, and the folder's by `canonical()`.

**Fix.** Both are made absolute, and keep their links. The program's path is the one that the kernel was given, if that names the running file. The working directory is taken as the shell names it, so `cd current` counts too.

**What must not follow the link.** Without `--data`, the data is in the cluster's folder. A controller that restarted after the link had moved would have found an empty disk. So that one path is still resolved once, which also keeps the names of the replicas' memos.

**Tests.** `tests/e2e/test_links.py`. The first two fail without the fix. The third holds the data in place.

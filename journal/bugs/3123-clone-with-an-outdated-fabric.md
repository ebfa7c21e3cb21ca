# 3123. A clone with an outdated fabric file exited 0

**Found by** a model that tested the operator's tools.

**How it showed.** After a growth, `cluster clone` from a folder that still had the smaller `fabric.toml` said to use the clone from now on. None of its replicas could serve.

**Cause.** The command replayed the log only to print its last request, after it had written the clone, and took a misfit for a note.

**Fix.** It replays first, by a replica's rules, and writes nothing if the log does not fit. That covers a larger file too.

**Cost.** None.

**Test.** `test_a_clone_needs_the_fabric_that_fits_the_log` in `tests/e2e/test_cluster_folders.py`, seen to fail first.

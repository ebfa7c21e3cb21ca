# 3078. `cluster restart` judged an edit by its own folder's file

**Found by** a model that tested the operator's tools.

**How it showed.** From an older copy of the folder, it rolled through an edit that clashes. Afterwards it saw a clash where there was none, and restarted everything at once.

**Cause.** It took its own fabric file for the one that the processes read.

**Fix.** It asks each process what its file now holds. If two of those clash, it restarts nothing unless forced. New wiring must also be in the command's folder, so that it can be checked (bug 3079).

**Cost.** One more survey, in which each process loads its fabric file on a thread of its own.

**Test.** `test_the_files_that_the_processes_read_...` and the next in `tests/e2e/test_restart_settings.py`, seen to fail first.

# 2138. A reload stopped a voter

**Found by** a model that tested the core.

**How it showed.** A former voter was marked spare, ran on, and was swapped back in. A reload stopped it, and it returned untrusted.

**Cause.** The supervisor kept only the spares that it had called. And a replica that starts as a spare finds no memo that it wrote without that mark.

**Fix.** A reload treats a running spare as called, so the leader says when it may stop. A replica that is no member moves its memo to the mark that the file gives it.

**Cost.** A removed replica stops 10 s after a reload, not at once.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0. Also `tests/live/memo_file_test.cpp`.

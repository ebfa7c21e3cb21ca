# 2125. A spare that had moved was never called

**Found by** a model that tested the core.

**How it showed.** A spare was given a machine of its own, and a dead voter was still not replaced.

**Cause.** A replica read the controllers' machines once, at its start.

**Fix.** It reads them from the address book, which follows the file. Its status says where it expects each, and a supervisor runs a spare only there. That closes what bug 2102 left: a machine whose share missed the copy started the spare too.

**Cost.** If the leader's own share is the old one, a moved spare does not run until that is copied.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0. Also `tests/live/spare_questions_test.cpp`.

# 2127. A sound voter was restarted beside a disk that hung

**Found by** a model that tested the core.

**How it showed.** `cluster restart` stopped one of three voters while another's disk hung, and requests failed until it was back.

**Cause.** A replica learns that its disk hangs only from an overdue write, and an idle one writes nothing.

**Fix.** Before each replica stops, the leader logs an entry that changes nothing, and every member must store it.

**Cost.** One entry and one more wait for each replica that is restarted.

**Test.** `tests/e2e/test_spare_upkeep.py`, which failed on 0.7.0.

# 395. The fault simulation counted a stray record as part of a log

**Found by** the fault simulation, in seed 51350 of [390](390-three-failing-seeds.md). A model traced it.

**How it showed.** "Replica 2 vouches for a disk that lacks entry 54, which it acknowledged." It looked like lost data, and none was lost.

**Cause.** The check was wrong. The leader began cycle 3 in the file that held cycle 1, with two records in one sync, which failed. The first did not land, and the second, with entry 54, did. The old first record had the same length as the new one,
so the file read as an unbroken run. Recovery ends a run where the cycle changes, and rightly left the entry out. The check did not, and took the leader to have stored it. The replica had never synced, counted or acknowledged it.

**A wrong guess** was that a boot overwrote the newer log file.

**Fix.** The check also ends a run where the cycle changes. That is stricter too: such a record no longer counts towards a majority, or excuses an acknowledgement.

**Cost.** None.

**Test.** `tests/fault_checks/log_check_test.cpp`. One case shows the false alarm, one the false excuse, and one that a real loss is still caught.

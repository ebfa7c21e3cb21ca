# 3086. `--from` ignored the absent racks of another fabric

**Found by** a model that tested rehearsals and imports.

**How it showed.** A rehearsal relayed over 24 racks that its fabric lacked, and dropped nothing in place of 6%.

**Cause.** The fix of 812 erased every absent range within the recorded size.

**Fix.** Only racks that the recorded settings list and that are no longer drained are brought in, with a note. Recorded circuits and pins of the racks that go are left out.

**Cost.** A file that lists racks which the cluster has since taken out of its own list is believed.

**Test.** `test_recorded_racks_that_another_fabric_lacks_relay_nothing` in `tests/e2e/test_partly_built.py`, seen to fail first.

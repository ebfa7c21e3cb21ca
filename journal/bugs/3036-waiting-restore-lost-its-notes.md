# 3036. A restore that outlasted its timeout never gave its notes

**Found by** a model that tested the fixes of backups and imports.

**How it showed.** A pin and a reservation ended, and neither the first answer nor the repeat named them.

**Cause.** The notes lived in the leader's memory, and went only into the first `done`.

**Fix.** They are logged with the request's record, and given with `committed` and with every repeat.

**Cost.** A few hundred bytes in that record. A repeat after 512 other requests has no notes.

**Test.** `ARestoreThatWaitsGivesItsNotes...` in `tests/sim/blocked_changes_test.cpp`.

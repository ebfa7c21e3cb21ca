# 2136. A restore left out a waiting drain's circuits, and ended reservations, with no trace

**Found by** a model that tested requests.

**Cause.** Notes were written only where drains or settings differed from the backup's. The backup's book of reservations simply replaced the log's.

**Fix.** The notes name the circuits that are left out, and the pins and reservations that end. `reservation list` shows those jobs as ended, with the reason.

**Why the circuits stay out.** The drain may have ended after the backup, and the part been called safe and switched off. A log that is lost cannot tell, so the note says to undrain what traffic needs.

**Cost.** A restore's text is longer. Three tests that counted its notes now expect each by name.

**Test.** `Restores.NameTheCircuitsOfAWaitingDrain...` in `tests/controller/restore_test.cpp`.

# 2103. A backup that was taken while a change waited for a fibre could never be restored

**Found by** a model that tested the operator's tools.

**How it showed.** `backup` exited 0 and replaced the last good file. Every restore of it was `invalid`.

**Cause.** A backup lays what operators have asked for over the wiring. That displaces by port, so the file held more circuits than a bundle has fibres.

**Fix.** The restore takes circuits for as long as they fit: pins, whole reservations, the open steps of a schedule, and then the rest. It names those that it leaves out.
Backups (version 6) list the open steps for that. The leader also refuses to give a backup that would fail the checks of decoding.

**Why not trim in `backup`.** Files that exist must restore too, and a trimmed file could not name what it had dropped.

**Cost.** A file of 0.7.0 does not say which circuits were a waiting step's, so one of those may lose its fibre to the older circuit. The note names it.

**Test.** `Restores.EveryBackupRestoresOnAnyEquipment...` in `tests/controller/restore_test.cpp`: 300 random states, each restored on five kinds of equipment.

# 2104. After a restart with other equipment, no earlier backup restored

**Found by** a model that tested the operator's tools.

**How it showed.** A cluster became duplex, and later lost its logs. Its backup was `invalid` for three of the planner's circuits, so drains and tokens were lost with them.

**Cause.** A restore was checked as a schedule is, all or nothing.

**Fix.** That of 2103. A pin that the equipment cannot carry is left out and named too, and such a reservation is listed as ended. Refusing those would leave an operator with no way to the credentials.

**Cost.** None.

**Test.** `Restores.EveryBackupRestoresOnAnyEquipment...` in `tests/controller/restore_test.cpp`.

# 402. A switch's restart hid a repeat from a rollback

**Found by** a model that tested the operator's tools.

**How it showed.** A bad schedule was applied twice. Between the two, an empty spine was drained, restarted and undrained. `schedule rollback` ended `done`, and left the bad wiring.

**Cause.** The fix of 350 took any rise of the epoch for a move. Admitting a switch raises it too.

**Fix.** Only a stage that changes the wiring counts. See [392](392-never-begun-schedule-hid-a-repeat.md).

**Cost.** None of its own.

**Tests.** `BareRollback.SeesARepeatBeyondTheRestartOfASwitch`.

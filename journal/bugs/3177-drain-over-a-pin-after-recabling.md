# 3177. After a change of cabling, a backup's own drain refused its own pin

**Found by** a model that tested the operator's tools.

**How it showed.** A device was drained, and other cabling gave its number to one that held a pin. The drain then waited for ever, and no backup could be restored into a new log: "undrain it first" named a drain that only the backup had.

**Cause.** Requests keep drains and pins apart, but a change of cabling is no request.

**Fix.** `cluster restart` refuses such an edit, with or without `--force`. If the processes are started by other means, the pin counts as one that the equipment cannot carry: `status` lists it as blocked, the drain ends, and an undrain lights it again.
A restore refuses only for a drain that the present log has. Otherwise it leaves the pin out, and says so, as the device may be switched off.

**Cost.** None.

**Test.** `test_other_cabling_that_puts_a_drain_over_a_pin` in `tests/e2e/test_restart_settings.py`, seen to fail first at its first step.

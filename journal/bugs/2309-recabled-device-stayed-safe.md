# 2309. After a change of equipment, a drained device was in use and called safe

**Found by** a model that tested the core. Loaded circuits crossed it, and `undrain` was done and did nothing.

**Cause.** A drain holds the device's spine as well as its number, and other equipment puts that number on another spine.

**Fix.** A new leader drains the device where it now is, and then ends the old drain. A restore reads a backup's drains in the same way. A device that no longer exists loses its drain.

**Cost.** Two log entries for each such device, once.

**Tests.** `test_a_drained_device_stays_drained_on_other_equipment`.

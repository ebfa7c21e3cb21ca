# 2401. A device without power kept its grants

**Found by** a model that tested the connectors.

**How it showed.** 12 of 24 flows were cut off for the 20 s of `timeout_ms`, and 43,020 frames went into the dark, long after `status` had named the device.

**Cause.** Silence was only reported. A circuit counted as lit until the contact ended.

**Fix.** The driver says since when the device has given no sign of life, and after `quiet_after_ms` the agent vouches for none of its circuits. That needs no leader. The first idea was to use the silence that `status` already shows. But a slow move sets that too, so one stuck mirror would have stopped every circuit. Two more holes went with it: a notification just after a probe hid the silence that followed, and a probe that timed out counted as answered.

**Cost.** The longest gap in that case is now 0.6 s. Probes are a second apart, so it can reach a second plus `quiet_after_ms`. A device that freezes with its light on loses its circuits until it answers.

**Test.** `DeviceView.VouchesForNoCircuitWhileItsDeviceGivesNoSignOfLife`, `DriverAndDevice.ADeviceThatAnswersNothingIsUnheardLongBeforeItsTimeout`.

# 2415. One device passed under two names

**Found by** a model that tested the connectors.

**How it showed.** 2,799 of 2,799 datagrams went into dark links.

**Cause.** The guard compared the addresses' text.

**Fix.** It compares what they resolve to.

**Cost.** Reading `devices.toml` may wait 2 s for a name server. A device with two different IP addresses still passes, since the model has no serial number.

**Test.** `DevicesFile.OneDeviceUnderTwoNamesIsRefused`.

**Still open.** Given a second IP address of one spine's device, another spine's agent claims it and calls its circuits lit. `status` says only that the first agent is denied. `test_a_spine_lights_nothing_on_the_device_of_another_under_a_second_address` is expected to fail.

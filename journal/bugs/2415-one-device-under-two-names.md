# 2415. One device passed under two names

**Found by** a model that tested the connectors.

**How it showed.** 2,799 of 2,799 datagrams went into dark links.

**Cause.** The guard compared the addresses' text.

**Fix.** It compares what they resolve to.

**Cost.** Reading `devices.toml` may wait 2 s for a name server. A device with two different IP addresses still passes, since the model has no serial number.

**Test.** `DevicesFile.OneDeviceUnderTwoNamesIsRefused`.

**Still open.** Given a second IP address of one spine's device, another spine's agent claims it and calls its circuits lit. `status` says only that the first agent is denied. `test_a_spine_lights_nothing_on_the_device_of_another_under_a_second_address` is expected to fail.

| Option, none of them built | Why not |
|---|---|
| Mark the device with its number | The model has room only in a port's label, which anyone may edit (bug 404). A mark would also outlast a change of addresses, and lock out the right agent |
| Try an election id at the other address | It is refused by another device as by the same, or it deposes a sound agent |
| Compare an identity from outside the model, such as SONiC's MAC address | The likeliest. It needs a field in the switches' status and a rule at the leader, and helps only on devices that have one |

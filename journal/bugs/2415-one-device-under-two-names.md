# 2415. One device passed under two names

**Found by** a model that tested the connectors.

**How it showed.** 2,799 of 2,799 datagrams went into dark links.

**Cause.** The guard compared the addresses' text.

**Fix.** It compares what they resolve to.

**Cost.** Reading `devices.toml` may wait 2 s for a name server. A device with two different IP addresses still passes, since the model has no serial number.

**Test.** `DevicesFile.OneDeviceUnderTwoNamesIsRefused`.

**What that left.** Given a second IP address of one spine's device, another spine's agent claims it and calls its circuits lit. `status` says only that the first agent is denied. `test_a_spine_lights_nothing_on_the_device_of_another_under_a_second_address` showed it.

| Option | Verdict |
|---|---|
| Mark the device with its number | The model has room only in a port's label, which anyone may edit (bug 404). A mark would also outlast a change of addresses, and lock out the right agent |
| Try an election id at the other address | It is refused by another device as by the same, or it deposes a sound agent |
| Let the deposed agent claim the device back | After a cold start the wrong one may be the first, and would then defend itself |
| Compare an identity from outside the model, such as SONiC's MAC address | Built |

**Second fix.** Each agent reads its device's identity before it claims it, and tells the leader. If two are equal, neither is used, as nothing says which entry is wrong. The verdict comes well within the claim's wait.
It stands until both are known to differ, so an election or a dead agent does not lift it.

**Cost.** One Get for each contact. The right agent has been deposed by then, so it needs a restart too. A device that gives no identity still passes: two such devices answer just as one does, until a circuit is moved.

**Tests.** That test, which was an expected failure. `DeviceTwins.*` and `UsesNoDeviceWhileItHasATwin...` need the new fields, so they were not seen to fail.
`KnowsADeviceThatAnswersNoGet` shows what is left, and is expected to fail.

**An agent that is not heard.** Logging identities would let a new leader compare them while one of the two agents is away. But a spine whose agent is away has no traffic, so the harm is only that the other agent drives a device which is not its own.
An address that leads to a spare device does the same, and no comparison finds that. Refusing a device for its last owner is what caused [3173](3173-a-moved-device-is-its-own-twin.md). So this was not built.

# 3173. A device that moves to another spine is refused as its own twin

**Found by** a model that tested the fix of [2415](2415-one-device-under-two-names.md), which caused it.

**How it showed.** Spine 6 was drained and its agent stopped. Its device was then listed for spine 7 alone. Agent 7 never served, however often it was restarted: "it has the same identity as device 0".

**Cause.** The leader compared each spine's last identities, however old.

**Fix.** Once a spine's drain is done and its agent does not answer, the leader counts its identities as unread, as a new leader would. The agent's next status brings them back, and they are compared again.
An agent that has been told of a twin keeps it until it restarts, so draining and stopping one of a pair does not free the other. The identities of a silent spine that is not drained still count.

**Cost.** A wrong address that leads to the device of a drained, stopped spine passes until that spine's agent is back. No message tells it from a device that was moved. The README has it under 2415.

**Later fixed** with [3182](3182-a-restart-waited-for-a-twin.md). If two spines' addresses are exchanged while both agents run, the first to restart does share a device with the other. Both stayed out until the second restarted too, so `cluster restart` of both timed out on the first.

**Test.** `test_the_device_of_a_drained_spine_can_serve_another_while_its_agent_is_gone`, which was seen to fail without the fix. It also brings the first agent back on that device, and expects the verdict.

# 3193. An agent that returned to a lent device cut another spine's circuit

**Found by** a model that tested the fix of [3173](3173-a-moved-device-is-its-own-twin.md), which opened it.

**How it showed.** Spine 6 was drained, its agent stopped in order, and its device given to spine 7. Started again with its old entry, agent 6 removed a lit circuit of spine 7, 14 to 57 ms before the leader called the two twins.

**Cause.** The mark of a clean stop spares the next boot the wait after its claim. That took the spine's last boot for the device's last master.

**Fix.** The mark now has that boot's admission, which bounds its election ids. Before it claims, the successor sends a Set that changes nothing with the highest of those. If the device denies it, or does not answer, the mark counts for nothing. A boot that stops before its first contact leaves no mark.
Ignoring the mark only on a drained spine would have missed one that is undrained before its agent starts. This only withholds a shortcut, so `spec/device.pml` is unchanged.

**Cost.** One more Set at a start. The first start after an upgrade waits `timeout_ms`, as older marks name no admission. A device that takes no election ids cannot tell, but promise 1 does not cover one.

**Test.** `AnAgentWaitsIfAnotherHasHadItsDeviceSinceItStoppedInOrder`, seen to fail first. The finder's case was rerun.

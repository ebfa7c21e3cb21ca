# 3210. An agent that returned cut circuits on a lent device that had restarted

**Found by** a model that tested the fix of [3193](3193-a-clean-stop-spared-the-wait-on-a-lent-device.md). It was a gap in that fix, and older.

**How it showed.** Agent 7 starts, and then agent 6, which serves the device and stops in order. The device restarts, and 7 takes it. Started again with its old entry, 6 did not wait, and removed 7's lit cross-connect before the leader called the two twins.

**Cause.** The check of a clean stop found only a master with a higher election id. A device that has restarted takes a lower one.

**Fix.** The agent first checks with the lowest id of all. A device that obeys that has had no master since it restarted. One that denies it must also deny the id just below the predecessor's, or its master is somebody else, and the agent waits.
A device that looks at its lock first denies nothing while it is locked, so it passes as before, and [432](432-a-locked-configuration-stopped-lit-circuits.md) stays fixed with no case of its own.
The new `spec/claims.pml` has two agents and a device that forgets. It fails with the old rule, `SEEK_ONLY_HIGHER_IDS`.

**Not chosen.** The first idea was to wait unless the device denies the id just below the predecessor's. That needs an exception for locks. Applied to lost contacts too, it would idle a spine for `timeout_ms` after every restart of its gNMI server.
It would have left no [3251](3251-two-agents-find-a-device-unclaimed.md), though.

**Cost.** One or two more Sets at a start, which change nothing.

**Test.** `AnAgentWaitsIfAnEarlierOneHasHadItsDeviceSinceThatRestarted` was the expected failure. It now also requires that a restart alone costs no wait.
With real processes, the case above lost its cross-connect in 4 runs of 6 before the fix, and in none of 5 after it.

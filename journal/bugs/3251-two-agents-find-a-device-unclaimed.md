# 3251. Two agents can both find a restarted device unclaimed (open)

**Found by** the model that fixed [3210](3210-a-lent-device-that-restarted.md). It is what that fix leaves over.

**How it shows.** Two spines' agents have each had a device, which then restarts. The one with the higher id finds it unclaimed, and the other claims it before the first one's next Set, a round trip later. Neither waits.
If the device has kept its cross-connects, the second agent can grant them while the first removes them, until the leader calls the two twins. A device that restarts in the middle of a claim can do the same.

**Cause.** No one Set both finds a device unclaimed and claims it, and a higher id never learns what it has replaced.

| Option | Verdict |
|---|---|
| Wait after every restart of a device | Sound, but each restart of a gNMI server would idle its spine for `timeout_ms`, in clusters with no wrong address too |
| Pause after the claim, and check again | Sound only if the other agent's round trip is shorter than the pause |

Neither was built.

**Cost.** None, as it is open.

**Test.** `OfTwoAgentsThatReachARestartedDeviceTogetherOneWaits` is expected to fail, and so is `spec/claims.pml` with `CHECKS_OVERLAP`.

# 3261. A restore forced its drains if the leader had heard no host yet

**Found by** a model that tested the operator's tools.

**How it showed.** Three rotors' drains waited for room. Every log was lost, and the collectors were away too. After the runbook's restore, with no `--force`, all three were safe, and 230 of 423 Gb/s dropped for good.

**Cause.** Restored drains waited only if the leader had heard of traffic, so having heard nobody passed for an idle fabric.

**Fix.** They also wait while any host is unheard and not known to be off. The test still failed after that, as the planner made the same mistake: [3266](3266-an-unheard-sender-passed-for-an-idle-fabric.md).

**Cost.** On an idle fabric with an unheard host, restored drains wait for room as they do under traffic.

**Test.** `RestoredDrains.WaitThoughTheLeaderHasHeardNoHostYet`, seen to fail first.

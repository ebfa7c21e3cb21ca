# 3199. An upgraded switch could not tell a copy that was made after the upgrade

**Found by** a model that tested the fix of [3166](3166-switches-from-copies-revive-a-leader.md). No release had it.

**How it showed.** In a cluster that had begun on 0.7.0, a plain copy of a switch's folder revived replicas that were given up.

**Cause.** A switch writes its record only when that changes, and the upgrade changes nothing in it. So the file stayed one that does not say which file it is.

**Fix.** A switch writes an earlier release's record again as it starts.

**Cost.** One write. Going back to 0.7.0 needs the switches' folders from before, as the manual says.

**Test.** `EpochGate.WritesTheRecordOfAnEarlierReleaseAgain...`, seen to fail first. The tester's case, with 0.7.0 itself, passes now.

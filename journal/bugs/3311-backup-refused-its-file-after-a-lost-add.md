# 3311. A backup refused its file for good after old disks cut a change of members short

**Found by** a model that tested the fix of [3278](3278-a-request-before-a-restore-lost-a-done.md), which caused it.

**How it showed.** The disks were put back from a copy that was taken while `replica add` waited. `backup` then refused the later file and said to restore it, however often that was done.

**Cause.** It kept a file in which any request was done that the log has as unfinished. But no restore changes the members.

**Fix.** A change of members does not count.

**Cost.** None.

**Test.** `Backups.OneIsReplacedThoughOldDisksHaveCutAChangeOfMembersShort`, seen to fail first.

# 15. An upgrade adopted another cluster's folder

**Found by** a model that tested access and limits. The journal knew of it.

**How it showed.** At an upgrade from 0.4.0, one replica of three had a folder of another cluster, with a higher term. It won, and its pins
replaced those of the other two.

**Cause.** Those logs name no cluster, and the journal had concluded that two of them cannot be told apart. But their entries hold times and
nonces.

**Fix.** Until a log has a settled identity, each message carries digests of a few of its entries, ever further apart from the end. Two logs
that differ at one term and index are strangers. A voter whose log overlaps the candidate's nowhere counts as empty. That costs a true
cluster nothing, since a majority holds the candidate's last committed entry. So a foreign folder is never elected, and `status` names both
sides.

The other half of the bug, a backup from before 0.3.0 more than doubled a cluster, is now stopped by the switches: once the upgraded cluster
has led them, they refuse a leader of any other identity. If the backup is started in place of the true cluster at the upgrade itself, with
its own cluster file, nothing that runs has ever seen the truth, and no rule can tell.

**Cost.** A few hundred bytes in each message, until the first commit after the upgrade.

**Tests.** `AFolderOfAnotherClusterIsNotElected...` in `tests/consensus/upgrade_test.cpp`.

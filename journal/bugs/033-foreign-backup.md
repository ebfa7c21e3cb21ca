# 33. Another cluster's backup was accepted

**Found by** a model that tried the faults in other projects' public bug reports.

**How it showed.** A test cluster's backup, restored into a new cluster of the same shape, brought the test cluster's tokens in and locked the operator out.

**Cause.** A backup named no cluster, and named tokens are not tied to one: a replica only needs their public halves.

**Fix.** A backup names its cluster, and another cluster refuses it. Two cases had to go on working.

- A clone has new credentials, and so is another cluster. It takes a backup whose last request is in its own log, and keeps its own credentials.
- If the cluster's folder is lost with the disks, the backup is all that is left. `--other-cluster` restores everything but the credentials.

A backup of 0.5.0 names no cluster, and must still go into empty replicas, where nothing could tell it from a stranger's. Its credentials are left out if this log has issued
tokens of its own and shares no request with it.

**Cost.** A restore into a cluster with new keys needs the option, and its tokens must be issued again.

**Tests.** `test_another_clusters_backup_is_refused_and_never_brings_its_credentials`; `Backups.AnotherClustersIsRefusedUnlessThisIsItsClone`.

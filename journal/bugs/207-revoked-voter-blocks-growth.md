# 207. Revoking a removed replica's key blocks growth to five voters

**Found by** a model that tested access, backups and upgrades.

**How it showed.** A dead replica was removed and its key revoked. The fifth voter then waited for it to store its removal, and the message said to start it. A revoked spare could also be added.

**Cause.** Growth waits for each former voter that has not stored the end of its membership, and a revoked one can never connect.

**First fix.** Only in part. `replica add` refuses a revoked replica. The revocation, the refused `replica add` and `status` say that only a clone can grow further. Replicas can still be replaced.

**Not taken.** Refusing the revocation until the replica has been run: a stolen machine's key makes operators, so nothing may hold up its revocation.
No longer waiting for a revoked voter: two old disks know nothing of the revocation, so with that replica rebooted they are the second case of `../stale-membership.md`.

**Why the wait cannot go.** `spec/members.pml` with `REVOCATIONS FORGET_THE_REVOKED` counts a revoked voter as having stored its removal, and fails:

1. Of {0, 1, 2}, replica 0 is removed while down, and its key is revoked. Only 1 and 2 store that.
2. Replicas 3, 4 and 5 are added, which makes five voters.
3. Replicas 1 and 2 go back to disks from before the removal. That is two of five, which promise 2 allows. Replica 0 boots, intact.

Until the three hear another process, their disks are those of the first cluster after a power cut, which promise 4 says resumes by itself. So they elect a leader, and no rule
inside them can tell the two cases apart. The switches would refuse that leader. But by reading, its election makes 1 and 2 trusted again, and they can then elect a voter that lacks a committed entry.

With `THE_REVOKED_NEVER_RUN` the model holds. That assumes what a revocation cannot ensure, least of all for a stolen machine. With the wait, as built, it holds over 10 million states.

**Why the switches cannot make up for it.** A model that reviewed this suggested trusting the voters of a unanimous election only once the switches accept their leader.
`spec/revoked.pml` tries that, and fails:

1. Two of three switches store the removal, and the cluster grows to five.
2. The machines of replicas 1 and 2 go back to old disks. In a cluster that began on three machines, those hold most of the switches, whose folders go back too.
3. Replica 0 boots. Most switches have no record of a change, and accept the leader of the first three.

That is still two lost disks of five. It holds with `OWN_MACHINES`, where no switch loses its folder, if growth also waits until most switches have stored the removal.
So it would make promise 2 rest on the switches' disks and placement, and every resume after a power cut on their answer, to spare one clone. It was not taken. The model leaves out terms, so even that variant is not shown to be safe.

**Fix.** So only an operator can supply what the model needs. `replica remove ID --destroyed` says that the replica's data folder is gone, and counts it as having stored its removal.
That leaves the same disks as running it once with an empty folder and then wiping it, which was always allowed. It is taken only for a revoked key, since any other replica can simply be run.

**Cost.** For a machine that was stolen, nobody can say that, and a clone stays the only safe way to grow.

**Test.** `Access.ARevokedFormerVoterCannotBeAddedAndGrowthWaitsUntilItsDiskIsDestroyed`, whose fifth voter was the expected failure.

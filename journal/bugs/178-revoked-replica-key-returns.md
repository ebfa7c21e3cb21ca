# 178. A revoked replica key made an operator again

**Found by** a model that tested access, backups and upgrades.

**How it showed.** `controller:4` was revoked. After the runbook for lost disks, or a forced resume on an older replica, its key issued an operator's token.

**Cause.** Only revocations of clients flowed back to the replicas, so that a leaked switch key could not revoke them. The leader also dropped those that its own process had kept.

**Fix.** A replica signs each revocation of a process with its own key, and the signature travels with the keyring. A replica takes such a revocation from anybody who shows a signature
that the cluster's authority traces to a replica. A signature of a revoked replica is dropped, and the others sign anew.

**Not taken.** Believing any process, which lets one leaked key end the cluster. Believing it only about spares, which leaves a revoked switch or host accepted.

**Cost.** A certificate and a signature in the keyring for each revoked process. The `keyring` file, wire 8 and backups 3 changed, all unreleased.

**Test.** `test_a_revoked_replicas_key_stays_revoked_when_every_log_is_lost`, `RevocationProofs.*` and
`Keyrings.TheRevocationOfAProcessFlowsBackWithTheProofOfAReplicaThatIsNotRevoked`.

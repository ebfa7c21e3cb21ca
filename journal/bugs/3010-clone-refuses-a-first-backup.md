# 3010. A clone refuses its parent's backup if no request came before that

**Found by** a model that tested the operator's tools.

**How it shows.** The restore is `invalid`, as of another cluster. `--other-cluster` takes it, and such a backup holds no issued token.

**Cause.** A clone knows its parent's backups only by the requests that they share.

**Fix.** The entry that gives a clone its own keyring replaces one which names the parent. The state now keeps that name, and a backup of that cluster with no requests counts as earlier.

**Cost.** Eight bytes for each ancestor. A clone whose snapshot 0.7.0 wrote has lost the name, and still needs `--other-cluster`.

**Tests.** `Restores.ACloneTakesItsParentsFirstBackup...`, seen to fail first, and `test_a_clone_takes_a_backup_from_before_any_request`, which was the expected failure.

**What is left, and why no fix is possible.** That snapshot and the new credentials are all that such a clone has. A backup with no requests differs from a stranger's only in the name that was lost, and taking a stranger's would undo
every pin and drain. `Restores.SoDoesACloneThatHasLostItsParentsName` is the expected failure.

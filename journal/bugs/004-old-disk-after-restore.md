# 4. A folder from before a restore erased later writes

**Found by** a model that tested the core, and one that tested the operator's tools.

**How it showed.** After the runbook for lost disks, one replica came back with its old folder. It counted as caught up, and once it led,
writes since the restore were gone. A removed replica that was added again did the same, and `cluster clone` preferred its folder.

**Cause.** Raft takes two entries with one term and index for the same. The new log began again at term 1 and entry 1, under the same
cluster id.

**Fix.** See [founding.md](../founding.md). Each log has an identity, and a second founding starts a generation. A replica of the earlier
log counts as empty, copies its files aside, and catches up. A clone leaves it out.

The first version had a flaw that a test of restores found. An empty replica took the identity from a heartbeat of the old leader that was
still in flight, was then forced to found a log, and went on under the old name. A leader with an empty log now drops any name that it has
heard.

**Cost.** Version 5 of the log: 8 bytes more in a record and 16 in a membership. The first election after the upgrade needs every voter.

**Tests.** `tests/consensus/founding_test.cpp`, `AFolderFromBeforeItIsReplaced...` in `upgrade_test.cpp`, and `ANY_LOG` in
`spec/founding.pml`.

A script of the first case empties every data folder and runs a bare `force-resume`. The first fix of [bug 382](382-voter-with-its-own-data-folder-given-up.md) refused that. Since the second, the script passes unchanged.

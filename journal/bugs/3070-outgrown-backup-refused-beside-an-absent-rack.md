# 3070. Beside an absent rack, a backup with outgrown drains was refused

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** After a growth that added an absent rack and made a backup's drains unsafe, a restore into a lost log exits 2 with no advice, as in 0.7.0. It works after undraining that rack, with `--undo-later`, but its note then names later changes that nobody made.

**Cause.** The fix of bug 3035 applies only if the merged drains equal the backup's, and a new log starts with its absent racks drained. `note_orders` takes every difference for a later change. This comes from reading the code.

**Fix.** A restore is refused for lack of paths only if ending drains that an operator asked of this log would make room. Otherwise it leaves out the backup's drains of paths, and names them. Absent racks have a note of their own.

**Cost.** None.

**Tests.** `Restores.OutgrownDrainsAreLeftOutBesideARackThatIsAbsent`, seen to fail first, and `tests/e2e/test_restore_after_growth.py`, which was the expected failure.
Its first form added the absent rack in one step, which `fabric apply` refused until bug 3082. So it grows the fabric, drains the rack, and then marks it absent.

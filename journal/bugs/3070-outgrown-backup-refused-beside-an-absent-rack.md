# 3070. Beside an absent rack, a backup with outgrown drains is refused

**Found by** a model that tested jobs, recordings and backups.

**How it showed.** After a growth that added an absent rack and made a backup's drains unsafe, a restore into a lost log exits 2 with no advice, as in 0.7.0. It works after undraining that rack, with `--undo-later`, but its note then names later changes that nobody made.

**Cause.** The fix of bug 3035 applies only if the merged drains equal the backup's, and a new log starts with its absent racks drained. `note_orders` takes every difference for a later change. This comes from reading the code.

**Fix.** None yet: the bug is open.

**Test.** `test_outgrown_drains_do_not_refuse_a_backup_beside_an_absent_rack` in `tests/e2e/test_restore_after_growth.py`, a strict expected failure.
Its first form added the absent rack in one step, which `fabric apply` now refuses. So it grows the fabric, drains the rack, and then marks it absent.

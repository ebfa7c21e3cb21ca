# 113. `--tile` sent `*` rows out of their copy

**Found by** a model that tested the rehearsal commands.

## How it showed

With 8 copies of 4 ToRs, 90% of those bytes went to other copies.

## Cause

The row was copied as it stood, and `*` means all ToRs of the fabric. A test expected that.

## Fix

Such a row becomes one for each other ToR of its copy. A range in the trace's format would be shorter, but every reader and both engines would have to learn it.

## Cost

More rows, up to a limit of 67,108,864. Unlike `*`, they count toward `direct_share`.

## Test

`TilesLieSideBySide`, which now expects the rows within each copy. The script passes.

# 111. One idle connection multiplied an import

**Found by** a model that tested the rehearsal commands.

## How it showed

200 GB of running totals became 1,100 GB, with no warning.

## Cause

One count that did not rise proved that an exporter sent increments. An idle connection repeats its total. A counter that wraps would have done the same.

## Fix

An equal count is no evidence. An exporter is taken to send increments only if its counts fall at least half as often as they rise. Otherwise the import stops, and names `--counters`.
Read as totals, a count that falls starts again from zero, and later ones are compared with it.

## Cost

See [112](112-ambiguous-imports.md): counts that never fall now need the option too.

## Test

`OneIdleOrRestartedCounterDoesNotTurnTotalsIntoIncrements`. The script passes.

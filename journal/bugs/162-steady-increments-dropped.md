# 162. An import dropped a stream that was updated every second

**Found by** a model that tested the rehearsal commands.

## How it showed

Sixty updates of 150 MB, a second apart and with one start, became 150 MB, even with `--counters increments`.

## Cause

A record with the same count that ended within 2 s of the one before was taken for a copy. Each such copy moved the end on, so the 2 s had no limit.

## Fix

Copies of one count end within 2 s of each other. A row of records with one start, 0.5 to 2 s apart, that spans more than that is one exporter's updates, and `--counters` decides what they count. With no option the import stops and asks.

The first idea was to leave the end where the first copy put it. That would still have dropped two records in three. Records that name no exporter needed the same rule where exporters are inferred.

## Cost

Such files now need `--counters`. This fix left flows with only two or three such updates to be read as copies. That of [218](218-updates-seen-twice.md) replaced it, and reads them rightly.

## Test

`EqualCountsThatComeEverySecondAreUpdatesAndNotCopies`, written with the fix. The tester's script failed before it, and passes.

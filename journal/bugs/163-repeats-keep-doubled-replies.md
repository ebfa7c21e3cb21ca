# 163. `--repeats keep` doubled an exporter's mirrored traffic

**Found by** a model that tested the rehearsal commands.

## How it showed

Two NTP packets stopped an import, which advised `--repeats keep`. With that, 5 GB of TCP replies that were never sent entered the trace, with no warning.

## Cause

The fix of 112 settled two questions with one option: whether like samples are duplicates, and whether equal replies are copies.

## Fix

`--replies` settles the second. Obeying `--repeats keep` only for exporters with no TCP would have mended this file, but not one with both samples and a copied UDP count.

## Cost

One more option.

## Test

`KeepingSamplesDoesNotKeepCopiedReplies`, written with the fix. The tester's script failed before it, and passes.

# 166. The hops can miss the p99 (open)

**Found by** a model that tested the rehearsal commands.

## How it showed

On `bursts` at 8 ToRs, seed 213, the hops add up to 11.3 ms, and the p99 less `detect` is 15.1. About 2% of 1,100 small random rehearsals were over 10% off.

## Cause

The fix of 122 subtracts the p99 of detection from the p99 of the whole, which belong to different needs where detection is slow. The nearest band of circuits can then be far away.

## Fix

None has been tried. The score would have to name the needs at its p99, so that their own detection and hops can be averaged.

## Cost

None.

## Test

`test_the_hops_add_up_where_needs_are_detected_slowly` is expected to fail.

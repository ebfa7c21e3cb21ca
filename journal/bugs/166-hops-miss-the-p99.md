# 166. The hops could miss the p99

**Found by** a model that tested the rehearsal commands.

## How it showed

On `bursts` at 8 ToRs, seed 213, the hops add up to 11.3 ms, and the p99 less `detect` is 15.1. About 2% of 1,100 small random rehearsals were over 10% off.

## Cause

The fix of 122 subtracts the p99 of detection from the p99 of the whole, which belong to different needs where detection is slow. The nearest band of circuits can then be far away.

## Fix

The score names the need at its p99. Its own detection is `of_p99_ms` in `detect`, and the hops split the rest of its wait. They added up to within 0.2 ms in all of 250 small rehearsals.

## Cost

One more figure.

## Test

`test_the_hops_add_up_where_needs_are_detected_slowly`. It used to subtract the p99 of detection, which is the mistake itself: at seed 213 that is 4.32 ms, and the need at the p99 was seen in 0.26 ms.
It now subtracts that need's own, and allows 1% where it allowed 10%.

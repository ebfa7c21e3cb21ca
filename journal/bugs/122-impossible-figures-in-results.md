# 122. Results held figures that could not be true

**Found by** a model that tested the rehearsal commands.

## How it showed

The time series had 2,093 of 1,024 ports dark, and 442 Tb/s over links of 410. A circuit lit on a notice was stale. The hops added up to 36 ms where the p99 was 11.

## Cause

All that a returning host reported went into one row, with the dark time of every circuit that was confirmed to it again. A pair that had never been due a circuit counted as one that had not been lately.
The hops were of the p99 of all circuits, and the score leaves brief needs out.

## Fix

Each move's dark time counts once, in the rows where it fell. Bytes are spread over the time since the node was last heard, or over as long as its links would need. Stale needs an earlier need. The hops are those of the circuits
that took as long as the score's p99, less detection.

## What went wrong on the way

Spreading only what a silent node reported left the 442 Tb/s as it was. After a pause, every host catches up within one poll, not only the one that was paused.

## Cost

The scorer keeps one bit for each pair: 2 MiB at 4,096 ToRs.

## Test

`test_the_time_series_stays_within_the_fabric_when_a_host_returns`, `ACircuitForAPairThatWasNeverDueOneIsNotStale` and `test_the_hops_add_up_to_the_p99_though_brief_needs_wait_longer`. The three scripts pass.

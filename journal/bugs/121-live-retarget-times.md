# 121. Live retarget times were far off outside the usual range

**Found by** a model that tested the rehearsal commands.

## How it showed

`/v1/live` gave 99 ms for needs that waited 13, and 5 s for one that waited 11.

## Cause

All times under the dark time shared one bucket, and all over 5 s another, which was read as its lower end.

## Fix

Thirteen buckets divide the dark time, and the last bound is a minute. Each is at most half as much again as the one before, except the first two and the last. A percentile beyond the last is null, and the page says so.

## Cost

48 series for each host in place of 24. The old bounds all remain.

## Test

`tests/operator/retarget_histogram_test.cpp`. The scripts pass, with 18 ms for 14 and 15 s for 11.

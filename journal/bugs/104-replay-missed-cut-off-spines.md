# 104. A replay missed spines that were cut off from the ToRs

**Found by** a model that tested the traffic's paths.

## How it showed

With seven spines cut off, `status` counted 112 pairs with no path. The replay said that all promises were kept, and exited 0.

## Cause

A switch counted as down only if the hosts shunned it and it was also silent to the recorder.

## Fix

The hosts' word is enough, once most of those that are up have held to it for one heartbeat. A host that was stalled says so for less than that, as its
first messages clear the mark.

## What went wrong on the way

The first version waited a whole `quiet_after_ms` more, and so missed outages of up to half a second, which `status` shows.

## Cost

An outage that ends within a heartbeat of being noticed is not counted.

## Test

`SwitchesThatAnswerItButAreCutOffFromTheHostsAreDown`. The script passes, with 112 pairs on both sides.

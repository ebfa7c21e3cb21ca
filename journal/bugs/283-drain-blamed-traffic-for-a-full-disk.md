# 283. A drain that waited for a host's disk blamed its traffic

**Found by** a model that tested the operator's tools, as a lead.

## How it showed

A ToR host could not write to its data folder. Drains waited, because it "has yet to see its traffic stop".

## Cause

A host reports a drain as in use until it is on its disk. The leader could not tell that from traffic.

## Fix

The host also reports that its disk lacks a drain, and the drain then says that it "has yet to write the drains to its data folder".

## Cost

One more byte in a host's report, once it has had orders.

## Test

`test_a_drain_that_waits_for_the_disk_of_a_host_says_so`.

## What was not done

The wait itself is right. A host that restarted without the drain would send through a part that was called safe.

# 110. An isolation was lifted when the last flow began

**Found by** a model that tested the rehearsal commands.

## How it showed

A host that was cut off at 20 ms received 90 GB of a 100 GB flow, and the results listed no `heal`.

## Cause

Pauses and isolations were lifted at the trace's end, so that counters could be read. A trace of flows ends when its last flow starts.

## Fix

They stay in force until the other nodes have drained, or nothing moves. The run then lifts them, lists that among its faults, and drains again.

## Cost

A run whose bytes are stuck behind a paused node waits 10 s more.

## Test

`test_an_isolation_lasts_for_as_long_as_flows_run`. The script passes.

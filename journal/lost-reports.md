# Showing what partial reports do

## The problem

A rehearsal could show late reports, by settings alone, but not partial ones. `isolate` cuts a host off from the switches
too, so no circuit can be built for it, stale or not.

## What is lost

Losing single messages would show little, as the next periodic row mends each loss. So reports are lost for whole spans.
The first model silenced a host toward every collector. The default then built no stale circuits, but its direct share was
*lower* than that of a leader that trusts rows for 10 s: 0.56 against 0.69 on `drift` at 64 ToRs, with half of the spans lost.
So refusing stale rows has a price when a host is alive and no collector can hear it. The model that was kept loses
the path from a host to one collector. The default can then do what it would do live, which is to move to another, and it had
the higher direct share on each of six seeds, by 4 to 14 points.

## What is counted

`circuits_in_vain` could not tell the two apart: on `overload` at 32 ToRs, 64 to 92 when trusting and 67 to 85 by default. Any
circuit that has waited for a port may light just as its traffic ends. What differs is how long ago it ended: up to 930 ms,
against 44 ms at most. Hence `circuits_stale`, with its limit of 100 ms. On the example in the manual it is 33 to 108 over six
seeds when trusting, and 0 on each by default.

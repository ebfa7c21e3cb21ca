# The finished design on many machines

## The questions

[On 165 machines](165-machines.md), seven runs of nine dropped traffic with no fault, a stalling replica kept the lead, and needs stood in a queue for 80 ms at 16,384 ToRs.
Each has had a fix since, tried only on one machine, where hops are free and nobody loses time to a hypervisor.

1. On 165 machines, about the fewest with gateways: do those fixes hold? Does a host for each of 4,096 ToRs start at all, and can it be recorded? That layout has never run whole.
2. On the most machines to be had, up to 1,000: how does the design compare with 0.8.0 and the bare loop, and how soon does it recover from faults?
   It has never run on over 165, and its paces lengthen with the number of hosts, so a smaller cluster cannot answer.

The first run is short, and comes first so that the second is not spent on a layout that does not work.

The first run left one more question, for 165 machines again: did the emulation of `squeeze` collapse for want of a core under the link model, or because small hosts never cut their frames coarsely?
The first turns on 500 left two for the same machines: how much of the wait is pacing and full gateways, and is a host for each ToR slow only because twelve share a core?

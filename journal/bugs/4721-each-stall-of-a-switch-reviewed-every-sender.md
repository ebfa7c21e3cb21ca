# 4721. Each stall of a switch reviewed every sender

**Found by** a model that timed 16,384 ToRs [on 165 machines](../165-machines.md#16384-tors). Needs waited 80 ms for the planner, and 6% were never met.

**Cause.** `Board::set_stalled` repriced every port of the spine and marked every sender, at both ends of each stall. Those machines had up to 95 stalls a second, which filled the planner's thread.

**Fix.** A stalled spine is [a mask in the port table](../stalls-and-the-planner.md).

**Test.** `Adaptive.AStallCostsNoWorkForTheCircuitsThatAreLit`. With the marks put back, it counts 13,056 units of work against its limit of 512.

# 4001. A steady duplex ring is split unevenly, for good

**Found by** a model that tried `capacity` as a buyer would.

**How it shows.** Each hop of a ring sends six and a half links' worth, on eight duplex spines. If every other hop starts later, the first ones keep six links and the others two. 11% of the traffic drops, where four links a hop drop nothing.

**Cause.** A late hop is shut out at both ends, so one more link for it costs two. The balancer made only swaps of one for one. Two one-way permutations that start in turn had the same fault, and so had an open chain.

**Fix.** Under steady demand the balancer also swaps round a cycle, or gives two links for one if less then overflows: see [pairs that are shut out at both ends](../sharing-scarce-ports.md#pairs-that-are-shut-out-at-both-ends).

**Tests.** `Balance.HopsOfADuplexRingThatStartLateGetTheirShare` and `Balance.ASecondPermutationGetsHalfOfThePorts`. They were not built against the old code. The old program, rehearsed on the same traffic, ends with six links and two on a ring or chain, and with no circuit for the second permutation.

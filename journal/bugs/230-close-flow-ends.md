# 230. Tiny flows that ended together passed their receiver's links too fast

**Found by** the seeded test of physical limits, on 5 of 12,000 seeds.

**How it showed.** Up to 14 flows of 1,000 bytes from different ToRs all ended within 35 ns, at a receiver that could take 1,216 bytes in that time.

**Cause.** To bound its work, a receiver takes changes that are closer than 250 ns for each group of flows as one slice. If the slice's bytes fitted into the whole slice,
every flow ended when its source said, though all the bytes might have come in its first instant.

**Fix.** In such a slice, the flows that end pass the ToR's links, and their server's, one after another. Ending them all with the slice would have been
simpler, but would add up to 128 µs to each flow at a receiver with 512 sources.

**Cost.** Such flows end later, by less than the slice.

**Test.** `CloseEnds/PhysicalLimits` has the five seeds. All of the first 30,000 now pass.

# 5063. Slow optics stood still while lasting traffic was dropped

**How it showed.** On 40 seeds of `bench/search` with slow optics, `adaptive` was behind `greedy` on nine, by up to 7 points of drops. 0.8.0 was behind on none.

**Cause.** A pair waited 4 or 24 moves for a circuit, and ports moved one at a time, so that relays would go on carrying everything. Those seeds have far more traffic than relays can carry, so the wait protected nothing.

**Fix.** Lasting demand that swamps a ToR's relays is served at once. `LastingTrafficThatSwampsTheRelaysGetsItsCircuitsAtOnce` failed without that. [The journal](../slow-optics.md#where-relays-are-of-no-use) has the options, and what this one costs.

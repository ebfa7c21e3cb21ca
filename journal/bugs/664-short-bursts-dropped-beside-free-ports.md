# 664. Short bursts got no circuits, though they overfilled the other spines

**Found by** a model that tested the planner.

**How it showed.** On a fabric with few rotors, a pair that sent 350 Gb/s for a fifth of the time got no circuit, with all of its ports free.

**Cause.** A pair that keeps pausing is valued at its mean, and the bar fell only with the mean load, or when a sender's queues stood. Relays have next to no buffer, so they drop what neither shows.

**Fix.** The bar is at its lowest for a sender whose pausing pairs, all sending at once, would fill one ToR's share of the other spines. That share is the limit since the ToRs of a job send together.

**Test.** `Bar.ShortBurstsLowerItIfTheyWouldOverfillTheOtherSpines`: four circuits beside 3 rotors, and still none beside 32.

# 108. A slow clock or a late link model overfilled links

**Found by** a model that tested the data path. The manual knew of both.

**How it showed.** With one host 200 ms behind, rotor links carried 138% of their line rate.

**Cause.** The model followed the clock that was furthest ahead. A host far from it, or with no answer for 100 ms, took the links to have no transit. A test asserted
that.

**Fix.** The model keeps its own time, and turns each host's into it by the quickest of its recent reports. Within 2 ms it takes the clocks to agree, so rehearsals are
as they were. A host with no answer takes all ToRs to relay what its own send to relays. Keeping the last answer had been tried before, and pushed traffic onto static
spines after a burst. Always halving the rotors would drop the bytes of a lone hot pair.

**Cost.** While the model is late, a host with few ToRs, or on a ring, can drop too much.

**Tests.** `AHostsClockChangesNoCapacity` and `LinksCarryNoMoreWhileTheLinkModelIsLate` in `tests/data_plane/budgets_test.cpp`. They replace the old assertion in
`link_rates_test.cpp`.

# 3132. Above 128 ToRs, an overload of thin pairs was relayed, and dropped far too much

**Found by** the model that fixed bug 3088, when it compared rows to `*` with named pairs.

**How it showed.** 60 racks of 160 sent to each other at 1,000 Gb/s. The rate model dropped 76%, and packets 43%. At 700 Gb/s it booked a quarter of the bytes as relayed, though no link had room for a first hop.

**Causes.**

1. The solver by means moved each pair's room on its own link, and then dealt out the links as they had been shared for the old room. The difference went to relays, and was no part of the error that ends the search.
2. `WideLinks` began by taking nearly all of a pair's bytes for relayed, and corrected that once. That suits a few heavy pairs. Many thin ones then seemed to push each other off their own links.
   Nearly all first hops take the one wide link in such a fabric, so those bytes overfilled a third of the relays.

**Fix.** The links are shared again when a room has moved. The first guess of a pair's direct rate is the one at which all links have the same transit.

**Wrong guess.** That senders used their links to absent racks for first hops. Those without a share from the link model did, and no longer do, but it changed these figures by under a point.

**Cost.** Up to twice the work for a round of that solver, only where a ToR has very many pairs.

**Test.** `test_thin_pairs_that_overfill_their_own_links_lose_only_the_excess` in `tests/e2e/test_partly_built.py`, seen to fail first.

# 3272. The fast engine miscounted a duplex reservation whose file was not sorted

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** A ring of four ToRs fitted in the full engine. The fast one refused it: "ToR 0 needs 6 ports, and has 4 free".

**Cause.** The search finds a pair's reverse by binary search. A real leader sorts the pairs as it takes the request, and the fast engine did not.

**Fix.** The reader of faults files sorts them. Sorting in the reader of pairs would have changed the request ids of `reservation make` across an upgrade.

**Cost.** None.

**Test.** `test_a_duplex_reservation_may_list_its_pairs_in_any_order` in `tests/e2e/test_fast_engine.py`.

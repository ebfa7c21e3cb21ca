# 3163. `status` called absent racks busy while a row to `*` ran

**Found by** a model that tested the fix of bug 3088.

**How it showed.** With `absent_tors = [[12, 15]]` and one row to `*` in `replay`, `status` said of each absent rack that it was not yet safe to switch off.

**Cause.** A host reported only that it had spread traffic, and the leader took that for traffic to every drained ToR.

**Fix.** An emulated host leaves out the racks that have been absent since before its spread traffic began, and names the other drained ToRs.
The leader cannot decide this: a rack that was brought in and drained again can still get a flow to `*` that began in between.

**Cost.** Such a rack stays busy until that host's spread traffic pauses. A real ToR's light pairs may go anywhere, so they still keep every drained rack busy.

**Tests.** `test_only_an_absent_rack_stays_safe_beside_a_row_to_all` in `tests/e2e/test_absent_tors.py`, seen to fail first. Its first form sampled `status` during a row of 1.5 s, and failed once on a busy machine. With six clusters on three cores a `status` took up to 4 s, and missed the row. It now waits for the drained rack to be busy.
`tests/tor/own_traffic_watch_test.cpp` needs the new argument, so it was not run on the old code.

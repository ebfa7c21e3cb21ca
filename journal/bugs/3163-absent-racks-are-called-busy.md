# 3163. `status` calls absent racks busy while a row to `*` runs (open)

**Found by** a model that tested the fix of bug 3088.

**How it shows.** With `absent_tors = [[12, 15]]` and one row to `*` in `replay`, `status` says of each absent rack that it is not yet safe to switch off. It errs on the safe side.

**Cause.** `DrainWatch::is_busy` takes spread traffic for traffic to every drained ToR.

**Fix.** None was built. Passing over every ToR that the file lists as absent would be wrong: a rack that was brought in and drained again can still get a real ToR's thin pairs, or a flow to `*` that began before.
The leader would have to know that the rack has been drained from the start.

**Test.** `test_an_absent_rack_stays_safe_beside_a_row_to_all` in `tests/e2e/test_absent_tors.py`, a strict expected failure.

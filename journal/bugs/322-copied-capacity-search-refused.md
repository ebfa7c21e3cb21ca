# 322. `capacity` could not replace its results in a copied folder

**Found by** the model that fixed [321](321-failed-comparison-erased-the-earlier-one.md), by reading.

**How it showed.** After `cp -r` of its folder, `capacity` ran the whole search and then refused to write `capacity.json`. Release 0.5.0 replaced it.

**Cause.** Claiming a folder had ceased to clear it, and `capacity` never did that itself. So it also wrote no list of checksums.

**Fix.** It clears its earlier files just before it writes the new ones.

**Cost.** None.

**Test.** `test_a_copy_of_a_capacity_search_is_replaced_like_the_original` in `tests/e2e/test_output_paths.py`.

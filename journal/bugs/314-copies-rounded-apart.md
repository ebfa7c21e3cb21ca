# 314. An import doubles a copied record whose start is rounded to the next second (open)

**Found by** the model that fixed [218](218-updates-seen-twice.md), and repeated by one that reviewed the changed tests.

**How it shows.** One named exporter reports a record twice, as for two interfaces, and the file has starts in whole seconds. If the two starts fall on either side of a second, both count, even with `--repeats skip`,
and the import asks nothing. That was so for records of 10 ms to 4 s, and not for one of 5 s. Copies that are 1 ms apart meet this once in a thousand.

**Cause.** By reading, two records end together only if their ends differ by under a quarter of their length, which makes no allowance for rounding. Under 2 s, the file can equal that of two records that follow one another.
From 2 s on it cannot, as they would overlap. `tests/trace/known_traffic.h` draws no such recording under 60 s.

**Fix.** None was tried.

**Test.** `ACopyWhoseStartIsRoundedToTheNextSecondCountsOnce` in `tests/trace/known_traffic_test.cpp` is expected to fail.

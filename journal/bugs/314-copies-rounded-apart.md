# 314. An import doubled a copied record whose start was rounded to the next second

**Found by** the model that fixed [218](218-updates-seen-twice.md), and repeated by one that reviewed the changed tests.

**How it showed.** One named exporter reported a record twice, as for two interfaces, in a file with starts in whole seconds. If the two starts fell on either side of a second, both counted, even with `--repeats skip`.
That was so for records of 10 ms to 4 s.

**Cause.** Such starts were aligned only for neighbouring records that shared 4 s.

**Fix.** Named records that differ only in starts a second apart are copies if they cannot follow one another. If they can, the import stops and names `--repeats`. Three or more in a row that fit are a stream.

Aligning unnamed records too merged two exporters that cut a steady flow a second apart, and was undone.

**Cost.** Two equal records on successive whole seconds now need `--repeats`, unless [other records settle it](372-equal-seconds-of-a-stream-taken-for-copies.md). `AStoppedClockIsWrongEvenInMostRecords` had such a pair by chance, and now has two counts.

**Test.** `ACopyWhoseStartIsRoundedToTheNextSecondCountsOnce`. `tests/trace/known_traffic.h` no longer leaves such recordings out, and can start every connection as a second ends. Of 20,000 of those, 217 were wrong before this fix and those of [262](262-import-guessed-unnamed-exporters.md), and 6 are now.

# 372. An import took equal seconds of a stream for copies

**Found by** a model that tested the fix of [314](314-copies-rounded-apart.md), which caused it.

**How it showed.** A named exporter wrote one record a second, with starts in whole seconds. If two neighbours had the same count, the import stopped, and `--repeats skip` then dropped one of them.
A steady stream of 200 records that each lasted 1.01 s was halved with no warning.

**Cause.** Equal records were judged without the exporter's other records. And those of a stream had to fit end to end, which any lag in their ends rules out over a long enough row.

**Fix.** Records that keep to one second show how many copies the exporter makes. A pair of seconds with twice that many holds two records. Three or more seconds running are a stream if the records last under 1.5 s.

**Cost.** If an exporter copies only some records of a connection, a short copy that is rounded apart can count twice, as it did before 314.

**Test.** `EqualSecondsOfAStreamAreNoCopies` in `tests/trace/known_traffic_test.cpp`.

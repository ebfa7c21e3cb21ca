# 3024. A recording of emulated ToRs lacked its first 60 to 90 ms

**Found by** a model that tested the operator's tools.

**How it showed.** A pair that burst every 10 ms had no burst at the start of any recording.

**Cause.** An emulated host counts its feeders' batches up to 100 ms ahead. So its first answer had the rates of the future, and the changes before those were never kept.

**Fix.** That answer says how far ahead it is, and the trace begins only after that. The other way was to keep all future changes in every host, asked or not, which would cost every run for the sake of a rare one.

A later run of the first case lacked two of the first five flows, for another reason. Flows were ignored until the host had listed those under way, so any that began and ended before that answer were lost. They are now taken from the start on, and their bytes are taken out of the list.

**Cost.** `record` starts up to 0.1 s later, and `CounterLog` has one more field.

**Test.** `CountingAhead.TheFirstMomentsHaveTheirBursts` and `CountingAhead.EachFlowCountsOnceThoughTheListOfThoseUnderWayComesLate` in `tests/recording`.

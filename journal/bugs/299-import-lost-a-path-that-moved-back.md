# 299. An import lost the middle of a flow whose path moved and moved back

**Found by** a model that fixed bug 262, by reading.

**How it showed.** Exporter A recorded a connection's first and third minute, and B the second. The import skipped B's record as a duplicate.

**Cause.** The exporter with most bytes spoke for all the time from its first record to its last.

**Fix.** A named exporter whose records never overlap those kept is on another path, and counts in their pauses.

**What would not do.** Counting any record whose middle is in a pause. An exporter on the same path may join two bursts in one record, and samples always leave pauses.

**What cannot be told.** A brief record within 2 s of the other exporter's looks like a copy by a clock that differs. So does one that lies within a single record of the other. The manual lists both.

**Cost.** One sort of a connection's kept records for each further exporter.

**Tests.** `FlowRecordsTest.APathMayMoveAndMoveBack`; `ARecordThatBridgesAPauseIsStillADuplicate` guards the other side.

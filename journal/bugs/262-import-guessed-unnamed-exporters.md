# 262. With no exporter column, an import guessed who had seen what (partly open)

**Found by** a model that tested the rehearsal commands.

**How it showed.** A flow of 20 ms that two exporters saw 17 ms apart counted twice. Three increments a second apart counted as the largest one.

**Cause.** Exporters were inferred from overlap alone, with a slack of 2 s.

**Fix.** That of [218](218-updates-seen-twice.md). Also, a brief record that repeats the count of one just before it now stops the import, which names `--repeats`.

**Cost.** Such files need the option.

**Second fix.** Exporters that cut a flow into records and add a final total were traced to three causes.

- One exporter's last record could follow another's total, and counted on top of it. Unnamed records are now shared out twice, by the first exporter that fits and by the nearest.
  If the totals differ by over 1.25%, the import stops and asks for the exporters. With no margin, 3.7% of recordings were sent back instead of 2.6%.
- An exporter whose records all overlap by the same few milliseconds lost a very short last one to another. That overlap now identifies it.
- With starts in whole seconds, a total was known as one only after two of its parts. It is now also known if later records make up its rest exactly. This hit named exporters too.

Of 80,000 seeded recordings, 22 were wrong before these and the fix of [314](314-copies-rounded-apart.md), and 7 are now.

**What remains.** All seven have starts in whole seconds. Three double a flow of under a second that two unnamed exporters saw with counts or rounded ends that differ. One has a counter that restarts in the second of its last update.
One is a single unnamed exporter whose like records `--repeats skip` takes for copies. Two were not traced. No fix was tried for these.

**Test.** `tests/trace/known_traffic_test.cpp`, where `TellsApartUnnamedViewsOfAFlowWithinOneSecond` is expected to fail.

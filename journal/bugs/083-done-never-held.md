# 83. A request that was undone before it was lit ended `done`

**Found by** a model that tested the core.

**How it showed.** With its switch down, a pin was unpinned, or a staged schedule was overwritten. When the switch returned, the first request ended `done`, with a circuit that had never been lit.

**Cause.** A request waited for its spines to settle at its epoch *or a later one*, and a pin that was no longer wanted counted as rolled out.

**Fix.** See [what-done-means.md](../what-done-means.md). Each circuit must be lit. If a later request takes one away first, the outcome is `replaced`.

**Cost.** One more commit before `done`, for each schedule and pin.

**Test.** The first four in `tests/sim/outcomes_test.cpp`.

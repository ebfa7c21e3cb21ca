# 2117. One damaged disk of a replaced log stopped the sound voters

**Found by** a model that tested the core.

**How it showed.** Its snapshot had a wrong bit, so it had a higher generation and no entries. The voters took that generation, and `status` advised emptying them.

**Cause.** The rules of bug 412 asked for the standing `empty`, and this replica's was `damaged`.

**Fix.** They ask whether it has entries. A replica that starts over keeps its damage mark.

**Cost.** None.

**Tests.** The last two tests in `tests/consensus/carried_generation_test.cpp`.

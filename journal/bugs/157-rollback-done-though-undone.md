# 157. A rollback ended `done` though a later request had undone it

**Found by** a model that tested the core.

**How it showed.** A rollback waited for a dead switch. Another operator resumed planning, and traffic took two of its four ports. When the switch returned, the rollback was `done`.
A pause that a resume overtook was `done` too, with planning on.

**Cause.** A rollback's request does not name its circuits, so the leader took them from the wiring as it was after the last stage. Nothing checked that a pause still stood.

**Fix.** The committed state keeps the wiring that a rollback, or the restore of a paused backup, asks for, until that is held. Keeping it only at the leader would fail for a repeat after an election.
A pause ends `replaced` if planning is on, and the log records one that was done, as it does a pin.

**Cost.** One more entry for each pause. A snapshot has one more field, of 2 bytes a port while such a request waits.

**Test.** `EarlierWiring` in `tests/sim/broken_links_test.cpp`, and `APauseThatAResumeOvertakesIsReplacedButOneThatWasDoneStaysSo` in `tests/sim/outcomes_test.cpp`.

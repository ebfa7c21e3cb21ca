# 19. Growth kept drains that then stranded pairs

**Found by** a model that tested the operator's tools.

**How it showed.** With ToRs 4 and 6 of 16 drained, growth to 18 went ahead. The drains were still called safe, and `restore` refused every later backup.

**Cause.** The static and rotor wiring is generated from the number of ToRs. Drains were checked only against the wiring of their own day.

**Fix.** The leader builds the larger fabric's wiring, and answers `invalid` if the drains would strand a pair there. A drain that comes between the acknowledgement and the restart is checked against
each waiting size in the same way. The list of settings has only a checksum of an operator's own matchings, so a growth that has some carries its whole file, and the log keeps that.

**Cost.** Those two kinds of request build a topology on the leader's loop, after it has told its followers to expect a pause.

**Test.** Three cases in `tests/sim/growth_test.cpp`.

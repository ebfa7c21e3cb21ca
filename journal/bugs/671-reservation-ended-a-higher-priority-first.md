# 671 and 672. Two ways to lose a reserved circuit

**Found by** a model that tested the core. Neither was released.

**671.** Jobs of priority 4 and 0 filled a ToR, and one of priority 9 ended the 4. It wanted the same pair, and circuits that are lit already were taken before any price was looked at.
Prices alone were wrong too: they add up, so one middling job could cost less than several low ones. The check now halves its way to the lowest priority that must yield, and prices choose only within that.

**672.** A staged step with a blackout darkened reserved circuits, since the check looked only at ports. It is now invalid. Beside a pin it is still accepted, as 0.6.0 accepted it.

The same model found that a release, repeated after a new reservation, ended `replaced` though it had been `done`. It is now done again.

**Tests.** Three in `tests/sim/reservations_test.cpp`.

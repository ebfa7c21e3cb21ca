# 185. A drain counted on rotor ports that were themselves drained

**Found by** a model that tested the data paths.

**How it showed.** A pair sent 300 Gb/s, and three of its sender's four rotor ports were drained. The drains of both demand-aware spines then ended `done`, and 37% was dropped.

**Cause.** A ToR's room left out whole spines that were drained, but not its own ports. The share of a pair's usable slots was taken of those that work, so it stayed near 100%.

**Fix.** The share is of all slots on the rotors in service. A ToR's room counts only its own rotor and static ports that are not drained, as a sender and as a receiver.

**Cost.** None.

**Tests.** `DrainedPorts.ASendersDrainedRotorPortsHaveNoRoom`, and `drained rotor ports` in `tests/e2e/test_drain_room.py`. [Bug 174](174-drain-overfills-shared-routes.md) has what is left of uneven relays.

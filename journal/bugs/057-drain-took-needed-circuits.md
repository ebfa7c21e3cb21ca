# 57. A drain took circuits whose traffic did not fit

**Found by** a model that tested rehearsals.

**How it showed.** One pair sent 1.3 Tb/s with no loss. Its spines were drained, the drains ended `done`, and a fifth of its traffic was dropped from then on.

**Cause.** Staging credited a pair with all of its sender's static uplinks. Its routes leave by 16 links, but share far fewer on the way in. It also counted buffer, which cannot absorb a loss that lasts.

**Fix.** See [room-for-a-move.md](../room-for-a-move.md). The drain now takes the circuits that fit, and waits for the rest until the traffic falls.

**Cost.** The planner builds its own copy of the topology.

**Test.** `DrainedPorts.APairKeepsTheCircuitsThatItsOwnRoutesCannotReplace`.

# A bound on what working links carry

Bugs [2501](bugs/2501-absent-racks-added-capacity.md) to [2503](bugs/2503-dead-static-spines-invented-drops.md) passed every test. The test of physical limits looked only at one ToR's own
links, and the packet engine has no faults and stops at 256 ToRs.

`LinkBounds` works from the matchings alone. Its upper bound is the least of three: the links of the sources, those of the receivers, and all links that lie on some pair's
path, with each byte counted once for each hop. Its lower bound is what one plain routing carries. `PartsOut` draws 64 to 1,024 ToRs, takes spines, hosts and ports out, and
offers 1.5 times the one and 0.48 times the other, as streams or flows in five shapes.

| Option | Result |
|---|---|
| Solve every link by itself during an outage | Not tried. Its work grows with the square of the ToRs, and racks can be absent for years |
| A second, simple model for outages | Not tried. One drained ToR would change every figure |
| Give the sums classes for drained ToRs, and each pair its true share of relays | Chosen. A whole fabric is solved as before |

The first lower bound was 0.6 times the plain routing, and three seeds of 100 dropped 0.7 to 1%. I took that for the start of the replay, which it was not: a ToR spreads its bytes by its own
links, and one that is twice as wide as the relay's link onward is full at half the load.

Beyond the three bugs, the seeds found that receivers gave flows the links of absent racks and of others' drained ports, by up to 30%, and two faults that
[2502](bugs/2502-dead-rotors-still-carried.md) describes. `HELIOSTAT_LIMIT_SEEDS=600` tries more than the usual 100.

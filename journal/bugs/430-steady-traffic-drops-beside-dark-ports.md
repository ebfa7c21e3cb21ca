# 430. Steady traffic that fits dropped for good, beside dark ports

**Found by** a model that rehearsed a training pod.

**How it showed.** A 4x4x4 torus at 90% load needs all 48 ports of every ToR. The planner left 256 dark, and dropped 39 Tb/s for as long as the traffic ran.

**Causes.** The report named the first. A sweep of tori, hypercubes, all-to-all groups, shifts and random permutations found the others. Each case needs every port,
on 8 to 256 ToRs with one or two static spines, and the last circuit of a pair carries 6 to 99% of a link.

1. A chain stopped at three shifts. The last free ports of a full fabric are far apart, so their chains are as long as the fabric is large.
2. A need under a quarter of a link got no search at all while any demand in the fabric kept changing.
3. A relay drops what its static link cannot take, and no sender's queue shows it. So the pair stayed under the bar, and wanted no circuit.
4. For the same reason staging saw no overflow. It refused to take circuits dark for 10 ms, to protect traffic, while the same traffic dropped for good.

**Fix.** [The repacker](../repacking.md) for the first two. For the others, `LinkWatch` adds up the static links every four flight times. A pair that crosses one that is over 85% full
counts as overflowing, and its sender gets the lowest bar.

| Each added to the last | Cases | Still dropping after 1.5 s |
|---|---|---|
| The repacker | 40 | 1 |
| A pair overflows if a static link of its own is over 90% full | 93 | 6 |
| 85%, and such a pair's bar falls | 110 | 0 |

**Wrong guesses.**

- I took the torus for the hard case. It has so many parallel circuits that its paths are short, and it passed at once.
- 90% seemed the natural limit, as staging uses it. Two routes of 360 Gb/s on a link of 800 are exactly that, and dropped 20 Gb/s.
- The estimate for drains counts all of a pair's traffic as taking two rotor hops. That errs on the safe side for a drain, but here it bought 764 circuits for even traffic that fitted its own slots. The watch leaves those slots out.

**A side effect.** `StaysCloseUnderChurnAndThenStopsMoving` then failed on one seed, with two trades 768 ms after the last change. An idle circuit that is forgotten woke the pairs
at its ends, and one found a trade that it had missed. A change between two prices of a spare port now wakes nobody.

**Tests.** `tests/planner/repack_test.cpp`.

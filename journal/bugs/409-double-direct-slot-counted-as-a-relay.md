# 409. A rehearsal drops a little traffic between neighbours that have two direct slots (open)

**Found by** a model that swept random drains for [174](174-drain-overfills-shared-routes.md).

**How it showed.** With 200 ToRs and two rotors, 101 Gb/s from ToR 91 to 92 lost 0.12 Gb/s without a circuit. The same to ToR 93 lost nothing, and nor did 91 to 92 with 128 ToRs, where every link is solved by itself.

**Cause.** Generated rotors give their spare slots to the ToRs just after the sender. The model of means took each such wide link for a first hop to a relay with a narrow link onward, even the one that leads to the receiver itself.

**Tried.** `LinkClasses::wide_both_ways` counted the pair's own link if it is wide. That removed these drops, but also hid real ones ([bug 424](424-rehearsal-understates-neighbours-drops.md)), so it was undone.

**Test.** `test_a_drain_drops_nothing_for_good[a receiver with two direct slots]`, which is expected to fail.

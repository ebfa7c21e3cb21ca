# 920. A drain could tip the link model into a lasting small drop

**Found by** a model that tested drains on steady traffic at a fabric's limit. About 0.1% dropped from the drain on. Every input had rows to all ToRs. Packets have judged none, as they take no drains.

There were three causes. The model keeps a ToR's spread traffic as one queue, and parted it by destination only while it had a backlog.

| Cause | Fix |
|---|---|
| Circuits relieve only receivers that a demand names, and losses at relays give a source no backlog. Eight ToRs with one rotor port drained lost 3 Gb/s beside idle circuits | Spread traffic is parted when relays would lose some |
| A pair with no rotor slot, whose relays had no room at all, counted as having no path, and so asked for no circuits. The first fix alone raised those drops to 31 Gb/s | A full relay is a path |
| A queue whose backlog had gone stayed parted until its ToR was next looked at, which a drain brings about. As one queue it took 26 Gb/s more of circuits that a neighbour needed, which dropped 11 for good (`bench/search/drains.py --tors 12 --first 23`) | It stays parted while circuits take some of it |

**What failed.** Parting only once bytes were lost still dropped 7 kB, in the one stretch that showed the loss, so it goes by the solution for full queues.
For the third cause I first blamed searches that start from the last solution, and then the order in which a host restates its circuits. Five more solutions under steady traffic changed nothing, and neither did sorting.

**Not checked.** The tester's second input, of 48 ToRs with 4 static spines, was not kept. There each solution after the drains gave a ToR less: 3,754 Mb/s for each peer, then 3,722, 3,677, 3,649 and 3,640.
Six such fabrics of 24 to 48 ToRs, at 95 to 100% of their limits, showed nothing even before the third fix.

**Tests.** `test_drains_beside_full_rotors_drop_nothing` and `test_a_drain_that_moves_no_circuit_changes_no_rate`.

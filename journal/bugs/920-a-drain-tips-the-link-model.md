# 920. A drain can tip the link model into a lasting small drop (open)

**Found by** a model that tested drains on steady traffic at a fabric's limit. About 0.1% drops from the drain on. The two inputs have different causes, and both have rows to all ToRs. Packets have judged neither, as they take no drains.

**Spread traffic that relays lose is not moved.** Eight ToRs each spread 325 Gb/s over 4 rotors, with one rotor port drained. After a demand-aware spine is drained, relays lose 3 Gb/s while circuits have room.
`CircuitSolver` relieves only named receivers, and spread traffic is parted by destination only once its source has a backlog, which losses at relays do not give it.

Counting all of such a queue's relayed bytes as lacking, as for static spines, changed nothing. By reading, `place_spread` caps the ask. Parting the queue when it loses bytes is the next thing to try.

**A solution depends on those before it.** Of 48 ToRs with 4 static spines and no rotors, one has 3,737 Mb/s for each peer, and gets 3,754. Each solution after the drains gives it less: 3,722, 3,677, 3,649 and then 3,640,
as its static transit climbs from 255 to 258 Gb/s. The search starts from the last solution, so the first had probably not settled, and the traffic never fitted.

**Test.** `test_drains_beside_full_rotors_drop_nothing` is expected to fail.

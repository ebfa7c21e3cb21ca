# 2313. Pairs that could get no circuit filled the report

**Found by** a model that tested the core.

**How it showed.** A ToR with 16 pairs and four free ports dropped 19%.

**Cause.** Light pairs had 12 places, given by weight alone, and 12 pairs to another pod took them.

**Fix.** Pairs that the cabling can join rank first. A congested ToR with a free port names as many light pairs as a report holds, which covers receivers that are drained, dead or full.

**Cost.** Longer reports from such ToRs.

**Test.** `test_pairs_that_no_circuit_can_join_hide_none_that_one_can`.

**What that left.** 48 heavier pairs still hid one. So did ten on a single spine, where a filler took the free port and the ToR went back to the short report.
A congested ToR now names every pair with over twice the traffic of its least used port. If a row cannot hold those, they take turns at its last 16 places, for 16 moves' time each. So each further 16 such pairs can delay a circuit by about 0.2 s.

The cases of 48 and of 10 in `test_pairs_to_drained_ports_hide_none_that_can_have_a_circuit` failed before.

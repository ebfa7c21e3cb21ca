# 2313. Pairs that could get no circuit filled the report

**Found by** a model that tested the core.

**How it showed.** A ToR with 16 pairs and four free ports dropped 19%.

**Cause.** Light pairs had 12 places, given by weight alone, and 12 pairs to another pod took them.

**Fix.** Pairs that the cabling can join rank first. A congested ToR with a free port names as many light pairs as a report holds, which covers receivers that are drained, dead or full.

**Cost.** Longer reports from such ToRs. More than 48 heavier pairs to such receivers can still hide one.

**Test.** `test_pairs_that_no_circuit_can_join_hide_none_that_one_can`.

**Still open.** With relays off, 48 heavier pairs to drained ports hide a pair that could have a circuit, and 47 do not. With relays on, as by default, the limit is lower than was thought: on one spine, ten hide it, and 28 Gb/s drop. A filler takes the free port, and a ToR with none free goes back to the short report. Those two cases of `test_pairs_to_drained_ports_hide_none_that_can_have_a_circuit` are expected to fail.

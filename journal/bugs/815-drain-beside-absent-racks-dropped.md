# 815. Beside absent racks, a drain was done and then dropped up to 13% for good

**Found by** the sweep of [814](814-one-absent-rack-holds-back-drains.md), in its unchanged arm. One ToR sent to 21 others, and a third of the racks were absent.

**Cause.** A drained ToR relays nothing, so the rotor slots and static links that lead to it are of no use. The room of each pair allowed for that. The room of a sender for all its pairs did not, and nor did that of the whole fabric.
The wide margin beside drained ToRs looks only at receivers, each of which had little traffic here. Earlier sweeps had senders of a few pairs.

**Fix.** A ToR's spare room on those paths counts by the share of ToRs in service. The fabric's counts by its square, as a hop has two ends.

**Check.** Both reported cases now wait. On 83 fresh seeds, 2 of the 55 drains that fitted and were done now wait. Five overloads dropped, as before. The four that were looked into had evenly spread traffic, and drop without a drain too:
two as much, one a tenth less, and one a fifth less.

**Test.** The case "a sender whose links lead to drained ToRs" in `tests/e2e/test_drain_room.py`.

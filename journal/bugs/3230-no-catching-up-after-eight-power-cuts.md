# 3230. After eight power cuts, an empty replica never caught up

**Found by** a model that traced seed 748474 of [3218](3218-four-seeds-settle-late.md).

**How it showed.** A replica with an empty disk took the leader's snapshot, said that the leader's log had "another history", emptied itself, and began again, for ever. A new voter could not be added either. If the election had needed that replica, nobody led.

**Cause.** A log lists only its last eight [branches](../branches.md), and each unanimous election starts one. While a replica catches up, its log ends at the snapshot, or at the first 32 KiB of entries. If eight branches came after that, the two logs had none in common, and passed for different histories.

**Fix.** A follower whose every entry has been matched with its leader's compares no ancestry with that leader. The first contact with each leader is judged as before, and nothing is matched until that has dropped all after a fork. That is what `follow` does in `spec/branches.pml`, where a replica catches up in one step and every branch is listed. So the model could not show this bug, and is unchanged.

**Cost.** None. If the leader changes before the replica has reached a listed branch, it still starts again, once.

**Test.** `ThreeAfterManyPowerCuts`, in `tests/consensus/restart_test.cpp`. All six cases failed first.

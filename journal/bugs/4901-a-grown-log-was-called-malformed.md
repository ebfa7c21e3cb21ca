# 4901. With the files from before a growth, the log was called malformed

**Found by** a model that tested growth. It moved each `NAME.before` back after the cluster had restarted with more spines. `up` said "the log does not fit this fabric: malformed data: an id is out of range", which suggests a damaged disk and gives no size to go back to.

**Cause.** Ids are checked while an entry or a snapshot is decoded, and sizes only when it is applied. An entry that named a new spine or ToR never got that far. The test of wrong sizes changed only the number of ToRs, and its first misfit named none.

**Fix.** What does not decode within the fabric's limits is decoded once more without them, only to find its size. A snapshot and the admission of a switch state theirs. Any other entry, such as the drain of a growth's absent ToRs, goes by the last larger growth that the log has acknowledged. After several growths the error may name an earlier one first, as the replica stops at the first entry that it cannot read.

**Test.** `State.AFabricFromBeforeAGrowthIsToldTheSizeOfTheLog`. Without the second decoding, its three checks of the size fail.

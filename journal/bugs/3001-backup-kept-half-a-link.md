# 3001. A backup kept half of a link whose disconnect was waiting

**Found by** a model that tested the operator's tools.

**How it showed.** On a duplex fabric, a restore rebuilt a link that a committed schedule had removed.

**Cause.** An intent names one end of a link that goes, and the backup applied it one way. A restore made a whole link of the half that was left.

**Fix.** The backup removes both halves. A restore leaves out a half whose other half the file lacks, which mends files that exist.

**Cost.** None.

**Test.** `Restores.ALinkWhoseDisconnectWaitedDoesNotComeBack` in `tests/controller/restore_test.cpp`.

# 3046. After nine reboots, a clone refused a former voter's folder

**Found by** a model that tested the fix of bug 2101.

**How it showed.** `cluster clone` called the folder another cluster's.

**Cause.** It was more branches behind than a log lists, so either might have been the later history.

**Fix.** Of two such folders, one whose replica is no voter in the other's log has no say. If that holds for both or neither, the clone is still refused.

**Cost.** None.

**Test.** `PassesOverAFormerVoterThatIsManyBranchesBehind` in `tests/consensus/clone_test.cpp`.

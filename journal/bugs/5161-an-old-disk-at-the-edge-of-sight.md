# 5161. An old disk at the edge of sight stopped every election

**Found by** fault seed 1011836, the only failure among 15,000 fresh ones.

**How it showed.** Five replicas had all lost power, and one had come back with an old disk. Nobody was ever elected, and `status` said that the logs "have different histories".
Nothing was lost, and moving the old folder away would have ended it. But one old disk must cost only time.

**Cause.** A log lists its last eight [branches](../branches.md). Two voters had stored the start of a ninth, so they could no longer see what they shared with the old disk, and took it for a possible fork.
A fork is settled by a majority. The other two voters lacked the ninth, saw that the old disk was merely behind, and so took no side. They could not win either, since their logs were shorter.

**Fix.** Those two knew the answer. A voter now also sides with the newer log if the older is the start of its own, and the newer lists one of its branches that the older lacks.
`spec/branches.pml` was changed first. It shows that this word is never wrong, and that it would be if the older log had gone on by itself (`ANY_SHARED_BRANCH_LINKS`).
A majority is still needed. A longer list would only have moved the edge.

**Test.** `ThreeBesideAnOldDisk` tries each age of the old disk. Without the fix it failed at exactly one, seven power cuts.

# 3081. A spare that the old cluster had called never started in its clone

**Found by** a model that tested the operator's tools.

**How it showed.** The spare ran when its cluster stopped, and the clone needed it within seconds. It exited over its foreign folder at each start, and the dead voter was never replaced.

**Cause.** The fix of bug 2139 set a foreign folder aside only at a first call. The supervisor's mark of a call outlasts it, and names no cluster.

**Fix.** The folder is looked at once whenever the supervisor starts or the cluster's files change, called before or not. Naming the cluster in the mark would have missed a supervisor that runs on through the change.

**Cost.** None.

**Test.** `tests/e2e/test_spare_of_a_clone.py`, the tester's, which failed before.

**The same for a replaced first voter.** It is no spare in the cluster file, so nothing looked at its folder, and it exited at every start after the voters had been adopted. Once a controller keeps exiting, its supervisor now asks the leader,
and sets a foreign folder aside if that controller is no voter. A voter's folder is never touched. The second test of that file was seen to fail first.

# 3165. A job's waiting move took a circuit after a pause was done

**Found by** a model that read the leader's code.

**How it showed.** Traffic held up a job's move for a drain, and planning was paused. When the traffic ended, the move took that pair's circuit, which was the operator's by then.

**Cause.** Only the search for spines heeded the pause, and it had run before.

**Fix.** A pause calls off each planned move that would take another's circuit, and is done only then. The job looks again, among the free ports.

**Cost.** Such a drain waits for a free port, or until planning resumes.

**Test.** `JobBesideTraffic.AWaitingMoveTakesNoCircuitOnceAPauseIsDone`, seen to fail first.

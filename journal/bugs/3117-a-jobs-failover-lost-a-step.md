# 3117. A step that was due was never carried out

**Found by** the fault simulation, in one of 2,000 seeds. Later changes shifted that seed.

**How it showed.** A job failed over onto a port that a step needed. The step's circuit was never made, not even when the job had left.

**Cause.** The planner drops a target that crosses a locked circuit, and nothing offered it again. A job could get such a port in two ways.

1. A step and a job's move were each checked against the committed state, while the other was on its way into the log. A staged step was then made and undone.
2. A job may adopt a circuit that a waiting step is to remove, since the search spares only the circuits that steps ask for.

My first guess was that the search overlooked waiting steps altogether. It does not.

**Fix.** The executor withholds an intent for as long as a job holds one of its ports, and shows it as blocked. A job is moved off the ports of waiting steps, as it was off those of later ones.
No step starts while a move onto its schedule's ports is committing. Such a move is searched for again if a step started meanwhile.

**Cost.** In that case alone, a step is late by one commit, or a failover by one heartbeat. Under a schedule that always has a step in flight, a job whose only room is that schedule's ports stays dark until a gap.

**Tests.** `StepRacingFailover` and `JobBesideSteps`, both seen to fail first.

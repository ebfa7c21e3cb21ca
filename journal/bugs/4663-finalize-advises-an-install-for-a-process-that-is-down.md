# 4663. `cluster finalize` advises an install for a process that is down

**Found by** a model that followed the manual as a new operator. It is open.

**How it shows.** With every process on the new release and the leader just killed, the command said "controller:0 does not answer. Install 0.9.0+next there, and run `heliostat cluster restart`".
Nothing was finalized, which is right, and a repeat worked once the replica was back.

**Cause.** Old and silent processes share one sentence of advice. A silent one needs starting, or else draining or removing.

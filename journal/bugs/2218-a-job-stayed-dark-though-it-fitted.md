# 2218. A job stayed dark, or its drain was `invalid`, though it fitted on the other spines

**Found by** a model that tested the core.

**How it showed.** Three rings on four spines lost a switch, and kept dark circuits beside free ports.

**Cause.** Only the broken circuits were placed again. Their free ports were on different spines.

**Fix.** The walk that places a new job may also move a standing job's sound circuits, if a broken one has no free spine.

**Cost.** Each circuit that is rearranged is dark for one move.

**Tests.** `MovingJobs.AJobIsRearrangedIfItFitsOnlySo`.

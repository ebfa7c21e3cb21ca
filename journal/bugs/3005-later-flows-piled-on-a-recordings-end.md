# 3005. Flows from after its end were piled on a recording's last instant

**Found by** a model that tested the operator's tools.

**How it showed.** Beside a dead host, a recording of 1 s had three times the bytes. With no fault, it ended in a burst of 40 to 60 ms of flows.

**Cause.** The recorder listens past the end, until every counter has been read. It moved later changes back to the end, which is harmless for a rate, but adds all of a flow.

**Fix.** A flow that starts at or after the end is left out.

**Cost.** None. Recordings that exist keep their burst.

**Test.** `CountingAhead.FlowsFromAfterTheEndAreLeftOut` in `tests/recording`.

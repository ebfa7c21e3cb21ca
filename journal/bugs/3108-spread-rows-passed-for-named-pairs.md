# 3108. Beside an absent rack, spread rows pass for named pairs (partly open)

**Found by** a model that tested the fix of bug 3088.

**How it showed.** With one rack of 64 absent, `squeeze` had a direct share of 0.39 and a p99 of 23.4 ms. With 63 ToRs and none absent it has 0.92 and 12.9.

**Cause.** That fix turns a row to `*` into a row for each installed receiver.

**Fix.** Those rows carry a mark, and the score leaves them out, as it does the row that they came from.

**Still open.** The slower retargeting. Probably the meters see the parts as pairs' demand, so that no old circuit looks idle. It needs the engines to spread over the installed racks themselves.
The fix of 3088 stays, since a capacity four times too high is worse than a retarget time that is too long.

**Tests.** The two on one absent rack in `tests/e2e/test_partly_built.py`. The first was seen to fail, and the second is a strict expected failure.

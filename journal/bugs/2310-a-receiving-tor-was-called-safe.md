# 2310. A drained ToR was called safe while it received spread traffic

**Found by** a model that tested the core.

**How it showed.** `status` gave `safe` for a ToR that received 140 Gb/s.

**Cause.** A row gives evenly spread traffic and light pairs as one sum, which was counted only for its sender. Bug 434 left this.

**Fix.** Each host reports the drained ToRs to which its servers have lately sent, from the counters that it has for every pair. Counting every row's sum against all ToRs was rejected, as no ToR of a busy fabric would ever be safe.

**Cost.** Four bytes for each ToR of the fabric in each host, and a look at each change of rate.

**Tests.** `DrainedTor.IsNotSafeWhileItsOwnServersSendOrReceive`.

# 3009. A dry run went by the caller's fabric file

**Found by** a model that tested the core.

**How it showed.** With a copy from before `link_gbps` had changed, it said `done` for a drain that is blocked.

**Cause.** The leader sent only the settings that change live.

**Fix.** It sends them all, and the dry run takes them over as `record` does. If it cannot, as for other spines or an own cabling, it refuses and asks for the leader's file.

**Cost.** None.

**Tests.** `DryRuns.ItGoesByTheLeadersSettings`.

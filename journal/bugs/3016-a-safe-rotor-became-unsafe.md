# 3016. A safe rotor became unsafe under the next leader

**Found by** a model that tested the core.

**How it showed.** A host had died while another drain waited. After a change of leader, the rotor waited for that host.

**Cause.** The logged clearance stood in for a dead host's last word only if that word had no drain in use at all.

**Fix.** It stands in for any word on orders that the leader no longer knows, unless that word has every drain in use. A leader that could read the word has already withdrawn the clearance if it had to.

**Cost.** None.

**Tests.** `BlockedChanges.ASafeRotorStaysSoUnderANewLeaderThoughAHostDiedBesideAWaitingDrain`.

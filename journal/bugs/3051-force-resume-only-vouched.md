# 3051. Beside a blank switch, `force-resume N` gave nobody up

**Found by** a model that tested the fix of bug 2111.

**How it showed.** The command exited 0 and marked N spare in `cluster.toml`, but N stayed a voter.

**Cause.** A leader took any `force-resume` as the operator's word for its blank switches, and did no more.

**Fix.** One that names a member is refused, as at any other leader. The advice in `status` says to give no numbers.

**Cost.** None.

**Test.** `BothCountAgainIfEveryReplicaFollows...` in `tests/sim/switch_quorum_test.cpp`.

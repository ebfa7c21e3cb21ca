# 2114. A revoked replica's key forced a resume at a replica that was cut off

**Found by** a model that tested the core.

**How it showed.** When the cut healed, the switches followed that replica, and the majority's writes were lost.

**Cause.** Only the replica that took the command judged the key.

**Fix.** The resume [names its key](../judging-resumes.md). Until enough switches have accepted it, switches and replicas that know the key to be revoked ignore it. Its own replica steps down when it hears of the revocation, and rejoins.

**Cost.** One more entry after each forced resume. Its keyring reaches the other processes only after that entry.

**Tests.** `AResumeThatARevokedKeyForced...` in `tests/sim/switch_quorum_test.cpp`, and `vouching REVOKED_KEY` in `spec/check`.

# 47. Viewers crowded out an operator

**Found by** a model that tested access and files.

**How it showed.** 512 idle connections with `viewer.pem` broke an operator's `status`. A viewer's burst within the limits got 503 for about half its requests.

**Cause.** Places were counted by kind, and an operator's commands read as the viewer. Each HTTP call opened connections to every replica, so 240 calls made
1,200 handshakes, and then met the leader's 64 places.

**Fix.** Places are counted by credential, and a command that is turned away shows its next one. A token starts four calls at a time at a replica, which reuse
connections. A call gives up its turn after half a second, so a slow one blocks nothing. Closing idle connections was rejected, as busy ones would do the same
harm. The script that first showed the idle viewers names wire version 7, so a copy with 8 was run. It passes. The script itself could pass only if a replica kept connections of a version that it cannot speak.

**Cost.** Calls beyond four wait for a turn: at worst 8 s for the last of 64, if every one is slow.

**Tests.** `CredentialTest.IdleViewersDoNotKeepAnOperatorFromReading`, and the viewer's burst in `tests/e2e/test_fair_shares.py`.

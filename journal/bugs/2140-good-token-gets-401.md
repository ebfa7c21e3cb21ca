# 2140. An emptied replica called a good token wrong

**Found by** a model that tested the core.

**How it showed.** A replica that restarted with an empty disk answered 401, which clients take as final.

**Cause.** It judged by a keyring that it had yet to be told.

**Fix.** Until it has heard a leader, a replica that started with no data answers 503 to a token that it knows neither as good nor as revoked.

**What failed.** I first did this after any restart. Two tests of upgrades showed that a replica which starts alone is meant to judge by its own keyring. So one with an old disk, like any that lags, still answers 401 to a newer token until a peer has told it.

**Cost.** A wrong token also gets 503 meanwhile. Other roles still answer 401 at `/metrics`, since they cannot tell a blank keyring from a lost one.

**Test.** `tests/e2e/test_named_tokens.py`, which failed on 0.7.0.

**The rest, fixed later.** Any replica that has no leader now answers 503 to a token that it does not know, whether its disk is empty or old, or it is cut off. What those tests of upgrades need is narrower:
0.5.0 kept no list of revocations, so a keyring that it changed cannot tell a revoked token from a newer one, and keeps to 401. `test_a_replica_that_hears_no_leader_calls_no_newer_token_wrong` was seen to fail first.

**After an upgrade from 0.5.0.** That exception lasted for the cluster's life, since the keyring never learns what 0.5.0 revoked. It now ends with the first leader of a later release. Before that, a token whose form shows
that this release's command made it gets 503 too. So a token that 0.5.0 revoked may get 503 from a replica with no leader; it is refused all the same.
`test_a_replica_that_starts_alone_calls_no_newer_token_wrong` was seen to fail first in both cases.

**What is left, and why no fix is possible.** A folder that 0.5.0 last ran on has no record of either a token that 0.5.0 revoked, or one that 0.6.0, 0.7.0 or the API issued later. Both are 64 random digits, so one answer must do for both.
0.7.0 gives the first 401, and its tests hold it to that. The third case of that test is the expected failure.

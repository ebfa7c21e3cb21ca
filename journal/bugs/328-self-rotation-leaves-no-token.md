# 328. A token that rotated itself through a lagging replica got no new token

**Found by** a model that read the fix of [258](258-committed-with-dead-token.md), which caused it.

**How it showed.** A client rotated its own token with a `request_id`, at a replica that was cut off from the log. The leader died. The client's repeat at that replica ended `committed`, with no token,
and with the advice to ask again. Once the replica has caught up, the old token gets 401.

**Cause.** `committed` comes with a token only if the replica's keyring lists it, and the remedy is a repeat. A caller that has rotated itself cannot count on one.

**Fix.** Such a caller gets the token, and the outcome `unknown`, which is what the replica knows of that token.

**Not taken.** One token for all replicas, derived from the old one. Whoever had stolen the old token could work out the new.

**Cost.** None.

**Test.** `test_a_token_that_rotates_itself_at_a_lagging_replica_...` in `tests/e2e/test_cluster_commands.py`.

# 403. With a token that allowed too little, commands said that healthy processes were down

**Found by** a model that tested the operator's tools. The fix of [bug 379](379-folders-key-stands-in-for-a-token.md) had made it easier to reach.

**How it showed.** With a viewer's token, `ping` said that a host did not answer, `replay` asked whether the cluster was up, and `cluster restart` waited out its minute.

**Cause.** A certificate names its kind, so a command can refuse at once. A token does not. Replicas answer a request that it does not allow, but other processes only ignore it.

**Fix.** Those commands ask the replicas what the token is: `cluster restart` before it starts, and the other two after a failure. They then exit 2 and name the token.

The test, run with a scheduler's token too, showed the same mistake in `status` and every request: they said that no replica answers. Replicas did refuse the question of who leads, and the client passed over that refusal. It now ends with it.

**Not taken.** A refusal from every process. It would work with no leader too, but needs a new message and a handler in each client. With no leader, the old words remain.

**Cost.** One read before a restart with a token, which takes up to a second if there is no leader.

**Test.** `test_a_token_that_allows_too_little_is_named_and_no_process_is_blamed` in `tests/e2e/test_cluster_commands.py`. The test of bug 379 now expects exit 2 from the viewer's ping.

# 423. With a feeder's or scheduler's token, commands still said that healthy processes are down

**Found by** a model that tested the fix of [bug 403](403-weak-token-blames-processes.md). The code before that fix shows it too.

**How it showed.** On a healthy cluster, `cluster wait` with a scheduler's token waited out its time and called every controller not ready. With a viewer's token it passed at once.
With the token from `credential rotate feeder`, `cluster wait` and `cluster restart` did the same to the processes that they asked, `status` and `explain` said that no replica answers, and `ping` that a host did not. All exited 1, where 2 is due.

**Cause.** `cluster wait` never calls `check_token_allows`. And replicas close a feeder's connection without an answer, which that check takes for silence, and so for no failure.

**Fix.** A replica now lets in every credential, and its welcome names the credential's kind. It still refuses each request that the kind does not allow. Every survey and wait reads that kind from its own connections.

The fix of 403 looked the token up in the leader's keyring, so it needed a leader, and a token that may view. The welcome needs neither, and costs no round trip. `cluster wait` looks throughout its wait, since it may start before the cluster.

**Not taken.** Failing any client whose welcome allows too little. That is one rule, but requests would lose their `invalid` outcome in JSON.

**Test.** `tests/e2e/test_weak_tokens.py` tries 16 commands with each kind of token, with a leader and without.

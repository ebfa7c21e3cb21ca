# 258. A rotation that was repeated at another replica ended `committed`, with a token that never worked

**Found by** a model that tested the core and the operator's tools.

**How it showed.** It committed through replica 0, which died with replica 1. Replica 2 answered the repeat with 202 and a token of its own making.

**Cause.** Over HTTP the id leaves out the key, as each replica derives another. The token was checked against the keyring only for `done` and `replaced`.

**Fix.** With a `request_id`, `committed` comes with the token only if this replica's keyring lists it. Otherwise the text says to ask the first replica.

**Cost.** A replica that lags can hold back its own token. A repeat there gets it.

**Test.** `test_a_committed_rotation_comes_only_with_the_token_that_works` in `tests/e2e/test_cluster_commands.py`.

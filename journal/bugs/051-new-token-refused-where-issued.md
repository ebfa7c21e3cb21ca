# 51. A follower refused the token that it had just issued

**Found by** a model that tested access and files.

**How it showed.** It answered `done` with a token, and 401 to that token until the next heartbeat.

**Cause.** The leader answers when it commits, and a follower applies later.

**Fix.** The leader tells its neighbours the keyring before it answers, and an HTTP call waits until its own replica has it.

Issue and rotate now take a `request_id` over HTTP too. A repeat must give the same token, which no log may hold. Deriving it from the caller's token was
rejected: whoever stole that could work out its replacement. It is derived from the replica's own key, so a repeat there gets it again, and one elsewhere gets
`done` without it.

**Cost.** One more read from the leader for each change over HTTP.

**Tests.** `test_a_token_works_at_once_where_it_was_issued_and_a_repeat_gets_it_again` in `tests/e2e/test_revocation.py`.

# 423. With a feeder's or scheduler's token, commands still say that healthy processes are down (open)

**Found by** a model that tested the fix of [bug 403](403-weak-token-blames-processes.md). The code before that fix shows it too.

**How it showed.** On a healthy cluster, `cluster wait` with a scheduler's token waited out its time and called every controller not ready. With a viewer's token it passed at once.
With the token from `credential rotate feeder`, `cluster wait` and `cluster restart` did the same to the processes that they asked, `status` and `explain` said that no replica answers, and `ping` that a host did not. All exited 1, where 2 is due.

**Cause.** `cluster wait` never calls `check_token_allows`. And replicas close a feeder's connection without an answer, which that check takes for silence, and so for no failure.

**Fix.** None was tried.

**Test.** `test_no_process_is_blamed_for_a_token_that_may_not_view` in `tests/e2e/test_weak_tokens.py`, which is expected to fail.

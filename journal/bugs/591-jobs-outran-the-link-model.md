# 591. Large jobs came out up to 22% too quick

**Found by** varying how often the link model solves, to see what speed that would buy. The answer should have settled, and did not.

**Cause.** For a job, a busy link model runs a stretch ahead. A flow that starts within that stretch reaches it late, and the model takes a late flow to have been
sent at full speed meanwhile, which suits a live host that is behind. So a part of every flow never loaded the relays. We had guessed that starting with
stale rates would be the error, and that is small.

**Fix.** When the model runs ahead, a late flow counts whole, from the model's clock. [jobs.md](../jobs.md) has the error that remains.

**Test.** `test_rows_that_start_while_the_link_model_is_busy_still_load_the_relays` in `tests/e2e/test_jobs.py`. At its 256 ToRs the error was 4%, and the other way.

# 46. A revoked token's uploads stayed open

**Found by** a model that tested access and files.

**How it showed.** 64 slow uploads outlived the revocation by two minutes, and kept other operators out.

**Cause.** HTTP checked a token before and after the body, and never in between.

**Fix.** The server checks each open connection every 100 ms. A rotation, revocation or restore that has been passed on is spared, as it may end its own token
and must still be answered.

**Cost.** None.

**Tests.** `test_one_tokens_uploads_hold_up_no_other_and_end_with_it` in `tests/e2e/test_fair_shares.py`.

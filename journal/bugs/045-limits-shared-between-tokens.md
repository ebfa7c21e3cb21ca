# 45. One busy token got the others 429

**Found by** a model that tested access and files.

**How it showed.** Beside a program that polled too fast, an operator who asked twice a second was refused, even when revoking it.

**Cause.** Limits were counted under the name of a token's kind, which was its own name until named tokens came.

**Fix.** They are counted under the credential's name. Near the limit on open files, what is left goes to callers that have nothing open.

**Cost.** Bodies may take 256 MiB for each token, as the manual always said.

**Tests.** `test_one_tokens_uploads_hold_up_no_other_and_end_with_it` in `tests/e2e/test_fair_shares.py`.

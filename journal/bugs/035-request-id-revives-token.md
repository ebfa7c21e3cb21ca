# 35. `credential issue` revived a revoked token

**Found by** a model that tested access and files.

**How it showed.** A script issued `ana` again after a leak, with a new `--request-id` and the same `--out`. It reported success, and the leaked token was an
operator again.

**Cause.** With any request id, an existing file was taken for that of an earlier attempt. The keyring did not remember what it had revoked.

**Fix.** The last 16 digits of a new token are a hash of the rest and of the request, so the command can tell its own file. The keyring also refuses a revoked
key. That alone would have missed tokens that 0.5.0 revoked, and any other token file named by mistake.

**Cost.** Such a token has 192 random bits, not 256. An issue begun under 0.5.0 cannot be repeated with its file.

**Tests.** `test_a_new_request_takes_no_token_from_an_existing_file` in `tests/e2e/test_revocation.py`, and `Keyrings.ARevokedTokenCannotBeIssuedAgain`.

# 2816. Revoked tokens that still worked

**Found by** a model that read bug 32 and `../revocation.md`. Both parts were reproduced.

## A forced resume that lost a rotation revived the old token: fixed

**Cause.** It was meant: the name would otherwise have no token. But a token is often rotated because it has leaked.

**Fix.** Revocations only grow, now with no exception. The name has no token until it is issued again, as after replicas are put back from copies. That also removed the code which kept adopted logs out of the exception.
The fields that served it stay in the stored formats.

**Cost.** If the only operator's rotation is lost, the next one must be issued with `--as-replica`. Whoever forced the resume holds that key.

**Tests.** Two in `tests/live/keyring_test.cpp`, which asserted the exception, and were seen to fail once turned round. `test_an_operator_whose_rotation_a_forced_resume_lost_is_issued_again` in `tests/e2e/test_revocation.py`.

## A process that is cut off accepts a revoked token: open, and no fix keeps promise 4

It gets the same input, none, whether or not the token was revoked meanwhile. So it must refuse both tokens or neither.

| Way out | Why not |
|---|---|
| Tokens lapse without a leader | The process cannot tell that from the loss of the majority. Feeders would then be refused, though promise 4 keeps traffic flowing, and `status` would be blind in every outage |
| The command tells each process itself | It may not reach that one either. And a revoked operator could there revoke all the others, which would spread when the process returned |

The token can change nothing in the log there. `test_a_process_that_is_cut_off_refuses_a_revoked_token` is the expected failure.

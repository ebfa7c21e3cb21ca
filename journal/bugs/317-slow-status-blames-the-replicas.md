# 317. On a busy machine, `status` said that no replica answered while all of them did

**Found by** a model that ran the lost-disks runbook test of `tests/e2e/test_credential_recovery.py`, which failed once.

**How it showed.** With every disk lost and the folder's credentials rotated, `status` exited 1 with "no controller replica answers", in place of advising `force-resume`.
The test then passed 24 times in a row. Starving only the command of processor time showed it in 7 runs of 16.

**Cause.** A survey waits about a second from its last question or answer. Here every node turns away one credential after another, each in a handshake of its own, and none of that counted as an answer.
When time ran out among the handshakes, no replica had been noted as refusing the credentials, so `status` did not go on to a replica's key either.

**Fix.** That of bug 30: time in which a client is held up does not count against its patience.
Counting the patience from the last step of any open handshake also passed the test, and was dropped as a second mechanism for one fault.

**Cost.** A command that is starved takes longer.

**Test.** `tests/e2e/test_slow_status.py`.

# 3189. With the folder's revoked credentials deleted, `status` could not be run after every disk was lost

**Found by** a model that tested the operator's tools.

**How it showed.** With a token, `status` advised naming none. With none, it exited 2 for want of `viewer.pem`. So nothing printed the `force-resume` that the runbook asks for.

**Cause.** It turned to a replica's key only after it had been turned away, and with no file it never got that far.

**Fix.** It does so then too, and as before only while no log that has issued tokens answers.

**Cost.** None.

**Test.** `test_status_asks_for_the_resume_though_the_folders_credentials_are_gone` in `tests/e2e/test_credential_recovery.py`, seen to fail first.

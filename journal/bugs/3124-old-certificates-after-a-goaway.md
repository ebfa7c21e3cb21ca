# 3124. After a GOAWAY, the agent connected with its old certificates

**Found by** a model that read the fix of bug 3031.

**How it showed.** A device's certificate and the agent's `ca` were renewed, and the server then renewed its connections. No circuit could move until the agent gave up the contact, which stops every circuit.
A device that keeps sending notifications is never given up.

**Cause.** The files were read for each contact, but gRPC connects again by itself within one.

**Fix.** When a call finds the server unavailable, the client reads the files, and opens a new channel if they have changed. The subscription runs on in the old one.

**Cost.** Up to three small files are read for each such call.

**Test.** `test_a_renewed_certificate_is_used_after_a_goaway_and_the_subscription_runs_on` in `tests/e2e/test_gnmi_servers.py`, seen to fail first.

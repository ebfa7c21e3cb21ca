# 3148. An agent's unusable key was not named, and a restart walked into it

**Found by** a model that tested the connectors.

**How it showed.** With a key that had a passphrase, or was not its certificate's, the trouble said "empty address list". `cluster restart` stopped an agent that served, though its key or password file could not be read.

**Cause.** Only the certificates were looked at before gRPC got them. The fix of bug 3127 tried `devices.toml`, but not the files that it names.

**Fix.** Each connection checks the key, and an agent tries its devices' files before a restart. Their dates are left out of that, since the agent names an expired certificate, and takes its renewal with no further restart.

**Cost.** None.

**Test.** `test_a_key_that_cannot_be_used_is_named_and_no_restart_walks_into_it` in `tests/e2e/test_gnmi.py`, seen to fail first.

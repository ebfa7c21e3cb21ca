# 379. A command acted with the folder's key, though it was given a token

**Found by** a model that wrote the test of bug 329.

**How it showed.** `ping --token-file` worked with a token that no process knew, as long as the folder had `operator.pem`.

**Cause.** Only replicas were shown the token alone. Any other process was shown the folder's files first.

**Fix.** The files stand in only for reading, so that `status` still sees a process that has not heard of the token.

**Cost.** A ping, a replay or a restart with a token needs one that allows it, and a process that has heard of it.

**Test.** `test_a_named_token_acts_alone_beside_the_folders_keys` in `tests/e2e/test_cluster_commands.py`.

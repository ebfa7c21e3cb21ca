# 354. Nodes read the operator's `HELIOSTAT_TOKEN_FILE`, and could not start once it had gone

**Found by** a model that tested the operator's tools.

**How it showed.** `up` ran in a shell that had the variable. After the token was rotated and its file deleted, no process that crashed came back. With a relative path, `up` failed at once.

**Cause.** Every command read that file when it loaded the cluster, and nodes inherit the supervisor's environment.

**Fix.** Only a command that offers `--token-file` reads the variable. `down` and `cluster clone` used the token to look for running processes, so they now offer the option. `down` still looks if the file has gone.

No other variable does such harm. The supervisor's `--cluster` overrides `HELIOSTAT_CLUSTER`, nodes read neither `HELIOSTAT_HOST` nor `TMPDIR`, and the gNMI client ignores proxy variables. `PATH` must lead to `nft` for Linux ToRs.

**Cost.** None.

**Test.** `test_processes_start_whatever_token_file_the_operators_shell_names` in `tests/e2e/test_starting.py`.

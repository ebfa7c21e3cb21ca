# 362. `cluster prometheus` named `viewer.token` after that file was deleted

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** The manual allows revoking `viewer` and deleting its files. The command still exited 0, with a configuration that could scrape nothing.

**Cause.** The path was fixed.

**Fix.** `--token-file` names another, and a file that does not exist is an error. `HELIOSTAT_TOKEN_FILE` is no default here, as it would hand Prometheus an operator's token.

**Cost.** None.

**Test.** `test_prometheus_is_given_only_a_token_file_that_exists` in `tests/e2e/test_kept_keyrings.py`.

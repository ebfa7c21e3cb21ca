# 363. `cluster gather` took no `--token-file`

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** The option was refused as unknown, though the manual says that commands read a token from it.

**Cause.** The command did not list it. Only `HELIOSTAT_TOKEN_FILE` worked, by the mistake of [354](354-nodes-read-the-operators-token-file.md).

**Fix.** It has the option. The commands that still lack it need a process's own key, or talk to no process.

**Cost.** None.

**Test.** `test_a_named_viewer_can_gather` in `tests/e2e/test_kept_keyrings.py`.

# 130. A repeated `fabric apply` rewrote `fabric.toml`

**Found by** a model that tested the operator's tools.

**How it showed.** Settings were applied as request 1, and the cluster then grew. A repeat of request 1 wrote the old size into `fabric.toml`, and the cluster did not start again.

**Cause.** The log ignored the repeat, but the answer was `done`, after which the command saves its file.

**Fix.** The leader answers `replaced` if the size or the live settings are no longer the request's, as it does for a drain.

**Cost.** Such a repeat exits 1.

**Test.** `ARepeatSaysThatLaterSettingsHaveReplacedIt` in `tests/sim/growth_test.cpp`, and one in `tests/e2e/test_fabric_apply.py`.

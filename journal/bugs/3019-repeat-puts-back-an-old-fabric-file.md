# 3019. A repeated `fabric apply` put back an old fabric file

**Found by** a model that tested the operator's tools.

**How it showed.** After the link speed had been changed by an edit and a restart, the repeat of an earlier `fabric apply` was `done`, and rewrote `fabric.toml` with the old speed.

**Cause.** A first attempt compared every key with the leader's, and a repeat only those that change live. The repeat of a growth compared none. The client saves the whole file either way.

**Fix.** Both use one comparison. A repeat is `done` only while all of its file still holds.

**Cost.** The repeat of a growth that later settings have overtaken is `replaced`. The log stays ready for that size.

**Test.** `tests/e2e/test_fabric_apply.py`, which failed on 0.7.0.

# 153. A clone of ten or more replicas could not start

**Found by** a model that tested the core.

**How it showed.** `cluster clone --replicas 11` wrote a folder, and then failed on the fabric file in it.

**Cause.** The option allowed 16 replicas, and `consensus.replicas` 9.

**Fix.** Both use the one limit, 16. Lowering the option would have left no way past the ten that five can grow to.

**Cost.** None.

**Tests.** `test_a_clone_may_have_more_than_nine_replicas` in `tests/e2e/test_resuming.py`.

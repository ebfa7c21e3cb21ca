# 3032. An advised edit kept every process from starting

**Found by** a model that tested the operator's tools.

**How it showed.** `fabric apply` advised an edit and a restart to add a packet network. After the edit, every command exited 2.

**Cause.** An emulated packet network needs two more processes, and the advice was the same for every key. It was as wrong for `spines`.

**Fix.** The error and the manual say that such a change needs a new cluster. The processes cannot be added, since the authority's key is not kept.

**Cost.** None.

**Test.** `tests/e2e/test_fabric_apply.py`, which failed on 0.7.0.

# 2129. `fabric apply` ignored `absent_tors`

**Found by** a model that tested the core.

**How it showed.** A file with other absent ToRs was `done` and saved, and changed nothing.

**Cause.** The key is not in the list of settings.

**Fix.** The request names the ToRs that it adds to the key or takes out, and the leader refuses unless the drains agree. Listing the key as a setting would have refused the documented edit after an undrain, and made replicas differ over a key that they no longer use.

**Cost.** A file that leaves the key out is refused while those ToRs are drained.

**Test.** `tests/e2e/test_fabric_apply.py`, which failed on 0.7.0.

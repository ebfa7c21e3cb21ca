# 270. `force-resume` went ahead beside a live leader of another size or version

**Found by** a model that tested the operator's tools.

**How it showed.** A growth missed one machine's `fabric.toml`. There `status` advised `force-resume 1 2`, which exited 0 while those two served. When the file was
mended, the forced log won, and their pins were gone. An upgrade of one machine did the same.

**Cause.** The command took a replica that refused its handshake for a dead one.

**Fix.** A survey notes who turned it away: for a version, a size, another authority or a revoked key. While any controller does, named or not, the command
refuses, and `status` gives that cause in place of the advice to force.

**Cost.** A stray process at a controller's address must be stopped before a resume.

**Test.** `test_no_resume_is_forced_beside_replicas_of_another_size` in `tests/e2e/test_recovery_on_machines.py`.

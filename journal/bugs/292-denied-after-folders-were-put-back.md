# 292. The manual did not say that devices deny the agents of a log that was put back

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** Every data folder was put back from a copy. The device denied each new agent, for a cause that `docs/switches.md` did not list.

**Cause.** An agent's election id follows the epoch of its admission, and the log had gone back. The device is right: it cannot tell that agent from an old one.

**Fix.** The manual lists the cause. The remedy, which `status` already gave, is to restart the gNMI server.

**Not taken.** Raising the id until the device accepts it, which would let an old agent outbid its successor.

**Cost.** None.

**Test.** `tests/e2e/test_device_claims.py` shows the denial and the remedy.

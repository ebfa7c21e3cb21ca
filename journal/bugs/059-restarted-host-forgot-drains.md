# 59. A restarted host sent over a spine that was called safe

**Found by** a model that tested the data path. The manual already knew of it.

**How it showed.** A spine was drained while it was cut off, so it never heard of that. A host restarted out of the collectors' reach, took its old circuit from that spine,
and sent 29 GB over it while `status` said safe.

**Cause.** A host held the drains only in memory. The leader took the word of one boot for all later ones.

**Fix.** The host keeps its orders in its data folder, follows them before its first session, and reports a drain as in use until it is durable. If the record is unreadable, it takes
no circuit until a leader has repeated the orders. `status` names a host that cannot write or read them.

**Cost.** One synced write on each host for each drain, which overlaps the `quiet_after_ms` that a drain waits anyway. A host with a broken disk keeps forwarding, but holds up new drains.

**A lost folder.** A host whose folder was deleted cannot tell that from a first start, and the case repeated with one in virtual time. Now each switch tells its hosts whether a leader vouches for its wiring.
A host that no leader has spoken to takes circuits only from those switches. Withholding all circuits would also be safe, but would cost a new host its circuits whenever the collectors are away.
That costs a byte in each message from a switch, and one write at a host's first start. A new host gets no circuit while there is no leader.

**What is left.** Such a host, if emulated, uses drained static and rotor parts until it reaches a collector. It must forward without a controller, and nothing else can tell it.

**Tests.** `tests/sim/lasting_drains_test.cpp`, `tests/tor/order_keeper_test.cpp`, `SlowTorAgent.ReportsADrainInUseUntilItIsOnDisk`. `LastingDrains.AHostThatHasLostItsFolderKeepsOffDrainedRotors` is expected to fail.

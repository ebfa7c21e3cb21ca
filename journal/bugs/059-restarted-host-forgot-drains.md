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

**Static and rotor parts.** Such a host, if emulated, still used those until it reached a collector. It must forward without a controller, so it cannot wait for one, and a first start looks the same.
I had thought that nothing else could tell it, but the other hosts know. Each message between a host and a spine now names the version of the sender's drains, and carries them if the other end has older ones
and asks. Spines always ask, and a host asks until it has orders of its own. It does not use a spine whose newer drains have yet to come. A spine counts a host as reachable only once that host has heard it,
so a restarted spine has the drains before it offers a path to any host that knows them.

That costs 18 bytes in each such message, and a copy of the drains from each host to each spine for one round trip after a change.

**Limit.** If no host that knows the drains has been heard by any spine since that spine's start, and no collector with a leader is in reach ([bug 397](397-blank-host-took-old-orders.md)), the host has no word of them that it can trust. That is a first start, and it forwards.

**Tests.** `tests/sim/lasting_drains_test.cpp`, `tests/tor/order_keeper_test.cpp`, `SlowTorAgent.ReportsADrainInUseUntilItIsOnDisk`.

# 126. A leader that woke from a pause undid a safe drain

**Found by** a model that tested the core.

**How it showed.** Drains were made while the old leader was stopped. When it ran again, up to 2.2 GB crossed the drained rotors.

**Cause.** It ticks before it reads of the new term, and so sent its old orders once. Collectors took any orders. Hosts refused earlier ones only while their own were *new*, a rule
meant to let a lost log be replaced. It measured the age of the right orders, where it should have measured how long the wrong ones had lasted.

**Fix.** A collector ignores a leader of an earlier term while it hears a later one. A host takes earlier orders only after collectors that hear a leader have offered them, and
no others, for a lease and `quiet_after_ms` on end. A deposed leader steps down long before that.

Refusing earlier terms for good was the other choice. Now that hosts keep their orders on disk, a cluster that goes back to old copies of its replicas' folders would then never drain again.

**Cost.** After such a loss, hosts follow the new log's drains 1.5 s later.

**Tests.** `LastingDrains.ALeaderThatWakesDoesNotUndoThem`, `tests/tor/order_keeper_test.cpp`.

# 3156. A stand-in hid a dead gateway in a nexthop group

**Found by** a model that tested the fix of bug 2414. It was never released.

**How it showed.** With routes by `ip nexthop ... group` and one silent gateway, 488 of 1,000 packets were dropped, where the kernel alone had lost none.

**Cause.** We took IPv4 multipath to avoid a silent gateway only with `fib_multipath_use_neigh`. A group always does, in both families.

**Fix.** The agent lists the nexthop objects too, and gives no member of a group a stand-in. That also finds gateways that routes do not list, under `nexthop_compat_mode=0`.

**Cost.** If every member of a group is dead, its traffic takes no circuit.

**Test.** `LinuxDriverTest.HidesNoDeadMemberOfAGroupOfNextHops`.
It was seen to fail without the fix.

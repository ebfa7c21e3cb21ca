# 4006. hosts.txt took addresses that the resolver reads as others

**Found by** a model that ran the product as an operator would.

**How it showed.** `10.0.0.010` was dialled as 10.0.0.8. `10.0.0.300` was taken, `rack1.net` and `rack1.net.` were two machines, and `[fd00::1]` was refused.

**Cause.** The file's reader checked only which letters a line had, and compared lines as text. The resolver then read them by the rules of `inet_aton`.

**Fix.** Each line gets one spelling before it is compared. What `inet_aton` takes, or what ends in a number, must be an address that `inet_pton` takes. That also refuses `10.1` and `0xa000001`. A line of `..`, which would have named the share's folder, is no name either.

**Not chosen.** Reading padded numbers as decimal. `ssh` and `ping` read them as octal, so the same list would name other machines in the operator's own scripts.

`cluster.toml` is edited by hand when a machine is replaced, so it refuses a padded address too, but only if the two readings differ. A cluster that runs on `10.0.0.007` still opens.

**Tests.** `MachineListTest` and `ClusterFileHost` in `tests/live/cluster_test.cpp`.

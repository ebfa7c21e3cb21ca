# 0.7.0 on real machines

**The questions for real machines.** Is 0.7.0 quicker than 0.6.0 where packets cross a network? Do the promises hold under peak load when a machine is cut off, loses its power or is destroyed, and does
the stall of [bug 75](bugs/075-faults-seen-once.md) come back? Does the layout for 1,000 machines survive those faults, and do 16,384 ToRs keep up?
One machine of 32 cores has no network to cut, and too few cores for the last two. Sixteen of 8 cores are the fewest that keep replicas apart from hosts.

**Sixteen were too few for the layout for 1,000.** Its 865 hosts and 45 gateways filled the 88 cores left to them with no traffic at all, and the cluster was not ready after 70 s. 0.5.0 had taken 135 cores in that layout, so that one run needs 32 machines.

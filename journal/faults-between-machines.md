# 0.7.0 on real machines

**The questions for real machines.** Is 0.7.0 quicker than 0.6.0 where packets cross a network? Do the promises hold under peak load when a machine is cut off, loses its power or is destroyed, and does
the stall of [bug 75](bugs/075-faults-seen-once.md) come back? Does the layout for 1,000 machines survive those faults, and do 16,384 ToRs keep up?
One machine of 32 cores has no network to cut, and too few cores for the last two. Sixteen of 8 cores are the fewest that keep replicas apart from hosts.

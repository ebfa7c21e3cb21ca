# 3317. On a network that is short of packets, a start sometimes takes over 30 s (open)

**Found by** `test_crowded_start.py`, in CI. It had passed twice that day on busy cores.

**How it showed.** 20 hosts on 6,000 packets a second were not ready after 30 s. The script keeps no log of a run.

**Cause.** Not traced. It is older than the latest fixes: 21 more runs at `5ebd97ad` took 12 to 28 s each, and 21 at `dec68873` beside them took 12 to 21 s. None failed.
In the slowest, two leaders stepped down within 0.6 s as no majority answered, and five more terms passed in 18 s before the next was elected. So the time may go to elections whose votes queue behind the hosts' packets. It belongs with [761](761-an-overwhelmed-emulation.md).

**Not tried.** It was found too late to test a change to elections.

**Cost.** None, as it is open.

**Test.** That test is unchanged, and so can fail now and then. It passes too often to be a strict expected failure.

# 74. A stopped core or a late Set can meet a confirmed circuit (partly fixed)

**Found by** reading the journal, which named both.

**How it showed.** By reading only. A core that is stopped between a Linux ToR's rule and its card can send after the release. A Set that lands after `timeout_ms` darkens a
circuit that a later agent has confirmed.

**Cause.** Both were covered by a timed wait.

**Fix.** For the core: Linux carries a packet from the hook to the queue, and from the queue to the card, inside RCU read sections, and `membarrier` waits for those. The
queue must now be empty and idle through one grace period, and then `drain_us` covers only the card. If a packet leaves the queue meanwhile, another period begins.
The call runs on a thread of its own.

| Also considered | Why not |
|---|---|
| Count packets before and after the lookup | Cores finish in any order, so equal counts prove nothing while traffic flows |
| Run a thread on each core in turn | An agent that is confined to some cores cannot |
| A netlink request that happens to wait for an expedited period | It rests on the kernel's insides |

**Still open.** A kernel booted with `nohz_full` refuses the call, which is [mended below](#with-nohz_full). When the agent is dead, nobody waits: a core that is stopped for an eighth of a lease still sends late,
and no software can act on a stopped core.

The late Set cannot be shut out by any client. [switch-drivers.md](../switch-drivers.md#a-slow-set) gives the argument: until it lands, the new agent sees the same whether or
not it was sent. The one true fence listed there needs a constraint in the device's model, which the OCS model lacks. So the bound stays an assumption of promise 1.

**Cost.** A grace period took 15 to 39 ms, 23 at the median, on 32 cores at a load of 40. Only a move that takes a port from a confirmed circuit waits for it. The lab, at a load
of 50 to 60, two runs before and one after:

| | p50 | p99 | Gain |
|---|---|---|---|
| Before | 15.1 and 15.5 ms | 23.9 and 20.8 ms | 3.4 and 4.2 |
| After | 15.4 ms | 46.6 ms | 4.2 |

**Tests.** `LinuxDriverTest.DrainsUntilACoreThatWasStoppedHasSentItsPacket`. `DriverAndDevice.ASetThatIsLaterThanTheTimeoutLeavesAnAdoptedCircuitLit` shows the late Set, and is
expected to fail.

## Making it cheap again

A thread that sleeps on each core proves the same as the barrier once all have run, and the first proof to end counts. The lab's p99, in turn with 0.6.0, on 32 cores:

| Runnable threads | 0.6.0 | With the threads |
|---|---|---|
| 30 to 140 | 56 and 60 ms, and a run with moves that were never met | 29, 35 and 40 ms |
| 200 to 300 | 68, 72 and 76 ms; p50 32 to 37 | 57, 77 and 80 ms; p50 20 to 22 |

The aim of 20 ms was missed. The medians alone were 17 ms, as every other process waits for a core too. Giving the threads real-time priority gained nothing that showed: 26, 60 and 66 ms against 33, 40 and 51.
At the higher load, circuits added less throughput than in 0.6.0: 1.1 times against 1.3 to 1.6. That was not traced.

## What else was tried

`scripts/lab --no-faults --seconds 8`, with 55 to 130 runnable threads on 32 cores. The load changed between runs, so only large gains would show.

| | p99, ms | Throughput with circuits, times |
|---|---|---|
| As it is | 48, 47 and 28 | 1.3, 1.3 and 3.2 |
| Real-time priority for the ToR agents | 45 and 33 | 1.7 and 2.2 |
| The same for every node and device | 66 and 41 | 1.5 and 1.4 |
| Each iperf3 in a session of its own, as Linux shares busy cores out by session | 40, 40 and 37 | 4.4, 4.5 and 4.4 |
| Both of the last two | 30 and 32 | 4.5 and 4.4 |

None was kept. The low throughput is the senders' lack of cores. Even with no node waiting for a core, p99 stays over 20 ms, so how the nodes are scheduled is not the whole cause. The rest was not traced.

## A test of the dead agent's case

`LinuxDriverTest.SendsNothingThatWasHeldUpBeyondTheLeaseOfADeadAgent` is expected to fail. No test can stop a core, so a queue holds the packet after the rule has checked its lease. A later check would only move the place at which a core can stop.

## With `nohz_full`

Such a kernel refuses the barrier, and its agent is usually kept off the isolated cores, so both proofs failed and only `drain_us` was left.

| Option | Verdict |
|---|---|
| Put threads on the isolated cores all the same | It disturbs them, and a real-time task there would hold every move up |
| Abort an nftables transaction, which waits for a grace period | By reading, it holds the lock that renewals of leases need |
| Close a packet socket | It needs `CAP_NET_RAW` |
| Enlarge a table of descriptors that two threads share | Built. It needs no privilege and takes no lock that others need |

This rests on the kernel's insides, so it is used only where the barrier is refused, and the test checks it on the kernel that it runs on.

**Cost.** Such a ToR's releases now wait for a grace period too.

**Test.** `AGracePeriodOutlastsAPacketThoughTheKernelRefusesItsBarrier`, seen to fail first. A firewall of twelve million steps holds a core up in the middle of a packet, and a seccomp filter refuses the barrier. No kernel with `nohz_full` was tried.

# What idle boxes cost, and those that are off

## The problem

A real deployment has a box for each ToR, and at any time some are idle and many may be off or not yet installed. Two costs followed the number of boxes, and not what happened to them.

- With 40 boxes on, the leader's p99 retarget time was 20, 26 and 124 ms while none, 1,024 and 4,056 more were off.
- At 4,096 boxes, a collector whose 92 hosts had no traffic used 68% of its 25,000 packets a second.

## Boxes that are off

Every 10 ms, `CutHosts` went through each spine's list of unreached hosts, with two lookups in ordered maps for each: 65,000 entries. The table of demand then asked, of each stale host, whether any switch reaches it, which was another 65,000 binary searches.

Now a status is compared with the one before as it arrives, and a host keeps a set of the spines that miss it. It is judged again only when such a set changes, its reports come or go, a switch begins or ceases to answer, or one of its timers runs out.
The rules are the same. Whether a switch reaches a host is one operation on two sets.

A dense table of all hosts and spines would have been simpler, but takes 10 MB at 16,384 boxes, which a new leader would have to touch as it takes over. So only hosts of which a switch has complained are on file.

Three passes over hosts remain in each period, of a few operations a host: `CutHosts` reads whether each host on file is fresh, and the table of demand looks for stale hosts and lists the faults. Every status also carries its whole list of unreached hosts, 8 kB here.

## Ages

A collector sent each replica the age of every host, with its boot, progress and overflow: about 95 bytes each, six times a period over all replicas.

| Option | For 92 hosts, a period | Behaviour |
|---|---|---|
| All hosts in full, as before | 6 updates of 9 kB | |
| One watermark, and the exceptions by name | 6 updates of one packet | Every host seems as old as the oldest that it covers |
| **Only hosts that have reported, and in full only on news** | 6 updates of one packet if idle; 8 to 10 packets in all if every host is busy | Each host's age is exact, as before |

The watermark was the plan, and was not built. The scarce thing is the packet, and for idle hosts both need one an update. But idle hosts now report every 30 ms, so a watermark would age some by that much, of the 100 that rows last. A collector that stalled would then make all its hosts stale at once, and up to 30 ms sooner.
A replica also dates a host's direct reports by the stamp in its last age, which a watermark does not carry. A renewal is 26 bytes, and the replica turns it back into the full age, so nothing that reads ages changed. Nobody visits a host that has not reported.

## Idle hosts

Ages were the smaller part. The reports alone were 9,200 packets a second into that collector, or 37% of its budget, and each drew an answer. So no change to the ages could reach the aim of 20%.

A host with no traffic and no news now reports once in a third of `stale_after_ms` or `quiet_after_ms`, whichever is less, in whole periods and at most three. That changes nothing at the default of 40 ms, and gives 30 ms at the 100 that `cluster init` chooses.
It reports in every period again as soon as an answer is overdue, so it leaves a silent collector after 50 ms, where it took 30. The cost is that an idle host's rows outlast a stall of 70 to 100 ms, where they outlasted 90 to 100.

Hosts with steady traffic still report in every period. Real counters never repeat exactly, so they would need the collector's test of what is news, and a way to ask for exact rates.

## What was measured

Processor time of one period, in µs, with 40 boxes on and 16 spines. It is the median of 400 periods, from a small program that calls only this code, on a machine that was very busy.

| Boxes off | Judging them, before | After | Asking whether each is reached, before | After |
|---|---|---|---|---|
| 1,024 | 3,100 | 4 | 300 | 16 |
| 4,056 | 20,400 | 12 | 1,300 | 63 |
| 16,344 | 95,600 | 52 | 6,000 | 262 |

So with 4,056 off, a period's work took two periods. The worst period now, in which all of them are judged at once, takes 1.3 ms.

By count, an idle collector now takes 3,100 reports a second and sends as many answers, with 600 updates.
That is 15% of its budget, before bare acknowledgements.

## Live

Three runs of `f1dc94f4`, on an otherwise idle virtual machine with 32 AMD EPYC cores. The hypervisor withheld some time in the first. The figures from before, at the top, were not taken again beside them.

Forty boxes ran as real ToRs, each with three drifting hot pairs, for 400 needs a second over 4 s. Every need was met.

| Boxes off | p50, ms | p99, ms | The leader's cores | Its MiB | Its kB a second in | `status`, s |
|---|---|---|---|---|---|---|
| None | 15.6, 15.5, 15.4 | 19.2, 19.0, 19.1 | 0.82, 0.80, 0.76 | 38 | 1,160 | 0.3, 0.4, 0.3 |
| 4,056 | 15.5, 15.3, 15.6 | 19.3, 18.7, 18.9 | 0.89, 0.84, 0.86 | 108 | 10,000 | 4.5, 4.4, 4.5 |

So boxes that are off no longer delay a need. The leader still receives nine times the bytes, and `status` is far from its aim of 1 s.

In a layout for 4,096 boxes and 90 gateways, only one collector's hosts and their gateways ran, with no traffic, for 3 s.

| | Packets a second in | Out | Cores |
|---|---|---|---|
| That collector | 6,655, 6,661, 6,634 | 3,924, 3,912, 3,890 | 0.24, 0.22, 0.22 |
| The leader | 2,619, 2,589, 2,621 | 1,716, 1,698, 1,716 | 0.21, 0.17, 0.19 |
| A follower | 692, 687, 691 | 922, 912, 932 | 0.11, 0.09, 0.10 |

The collector sends 16% of its 25,000 packets, as counted above. But it receives 27%, twice its reports, so 42% pass in all, and the aim of 20% is met only for what it sends. The rest is probably bare acknowledgements.

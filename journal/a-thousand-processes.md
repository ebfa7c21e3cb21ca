# The layout for 1,000 machines, as processes

## The problem

It has 865 hosts, 45 gateways and 21 collectors, and was never seen ready on 32 cores. The aim is 15 s. Nobody knew whether the cause was the load at rest, or something that grows faster than the cluster.
`bench/start_cost.py` counts processor time, wake-ups and packets by role.

**All runs here shared the machine with compilers,** and got between 5 and 26 of its cores. So times to ready mean little, and only the costs can be compared. Each figure is one run, at 4,096 ToRs.

## What grew faster than the cluster

| | What it was | Measured | Now |
|---|---|---|---|
| [4704](bugs/4704-idle-hosts-routed-around-every-late-peer.md) | A host surveyed its rotor slots again at each piece of news, with a search of all broken links for each pair | Over half of a host's time at 250 machines. A host that was not ready took 58 ms a second, and 20 without this | A host that has had no traffic routes nothing, and barred ports are a table |
| [4705](bugs/4705-every-heartbeat-carried-the-list-of-quiet-hosts.md) | While hosts arrived, every heartbeat of every spine carried its list, and drew an answer | Hosts × spines × 16 to 32 messages a second, by arithmetic | Hosts leave the list in batches. Bad news goes at once, as before |
| [4706](bugs/4706-the-core-plan-squeezed-hundreds-of-hosts.md) | The plan of cores, made for 8 to 16 hosts, put all emulators, gateways and collectors on 10 cores | By reading | No plan above 128 hosts |
| [4707](bugs/4707-hosts-dialled-absent-gateways-without-pause.md) | A host dialled each missing peer 100 times a second | A lone host took 96 ms in its first second. So 865 would want over 50 cores until the gateways listen | The pause grows with the hosts, to 216 ms |

| Machines | Before | With 4704 | With 4705 and 4706 too | With 4707 and dozing too |
|---|---|---|---|---|
| 250 | Not ready in 22 s, on 9 cores | Not in 21 s, on 7 | Ready in 7.8 s, on 9 | In 3.1 s, on 13 |
| 500 | | | In 5.9 s, on 22 | Not ready on 12 cores, nor was it before |
| 1,000 | | | **Not in 30 s, on 22** | **Not run** |

## The cost at rest

Of a cluster that is ready, before dozing. Cells are ms a second for each process. The smallest has 330 ToRs.

| Hosts; gateways | Host | Gateway | Switch | Collector | Cores in all | Packets a second |
|---|---|---|---|---|---|---|
| 66; 8 | 16 | 89 | 21 | 59 | 3.8 | 79,000 |
| 153; 19 | 16 | 60 | 29 | 55 | 6.2 | 156,000 |
| 387; 30 | 18 | 141 | 78 | 109 | 18.0 | 308,000 |

That is linear, at about 45 ms and 800 packets a second for each host. Gateways and switches take less when they have to, since their writes then merge. **So 865 hosts want 30 to 38 cores at rest,** and the machine has 32.
Half of the packets pass between gateways and switches. The profile is flat, but for the kernel's waking of threads, which is 30%.

A host woke 370 times a second. Where over 128 share a machine, one with no traffic now *dozes*: each of its two threads turns once in 16 ms. It wakes 151 times, and takes 12.4 ms for 16, which is about 3 cores less for 865.

## What failed

**Lowering the hosts' priority.** Under overload, gateways and switches wait for a core all the time while hosts get what they ask for, because each thread has the same share. With hosts at `nice 10`, they starved instead.
500 processes on 12 cores were ready in neither case, in two runs each. It was not kept.

## What stands in the way

- **The load at rest is about the whole machine.** A gateway that passed renewals and beats on half as often would save up to a quarter of the packets, but takes that time from the lease and from `quiet_after_ms`.
- **Overload still feeds itself.** A host that is not ready takes 17 ms a second even when dozing, much of it for `Frames`. Each spine that falls silent is news to the 63 others, and a link repeats unacknowledged news at every heartbeat, however long its round trip.
  I would next let those repeats back off. That needs a rule for beats sent in between, which today never vouch for a link that may have lost news.
- **`cluster wait` seemed not to return** because a client counts only a quarter of the time for which it is held up. On a starved machine its timeout can take four times as long.

`test_crowded_start.py` gained nothing, as it is short of packets and not of processors. In twelve runs each, side by side, it was ready in 9 to 18 s before and in 9 to 23 s after, with medians of 11.6 and 13.2. Its limit is 30.

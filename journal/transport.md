# The live transport

## The problem

About 100 processes on one machine exchange hundreds of thousands of small messages a second, and a retarget crosses
six connections beside its commit. Every peer must be authenticated. A release must stay behind the last frame of its circuit, and a
paused peer must not block a node or swell its memory.

## What was chosen, and why

**One TCP connection for each pair, always opened by the same side.** TCP gives the ordering that the handshake needs,
and one connection lets acknowledgements ride on replies. If either side could dial, two dials could cross, and each
end would replace the connection that the other had kept. The price is that the listening side cannot speak first.
Controllers therefore connect at boot, standbys too, which also keeps handshakes out of a failover. Datagrams were
later built for reports, and are compared in [report-routing.md](report-routing.md).

**OpenSSL on our own BIO, not `asio::ssl`.** The BIO reads into OpenSSL's buffer and gathers records on the way out, so
a turn costs one `send` a peer, and a write never blocks inside TLS. This was chosen by reading how `asio::ssl` copies,
not by measuring it.

**Bare epoll for readiness, and Asio on a side thread for dialling and signals.** Asio did everything at first. It makes
one more `epoll_ctl` for each read, and polls at least twice a turn. A profile of all nodes at 1,024 ToRs on `drift`, all
on TCP, made that look cheap:

| Share of node CPU | |
|---|---|
| `sendto` | 16.2% |
| libcrypto and libssl | 12.6% |
| `epoll_wait`, with the switch to the next process | 10.7% |
| `recvfrom` | 3.9% |
| `epoll_ctl` and `timerfd_settime` | 1.9% |

The guess had been about 10 µs a message; in this virtual machine, with cold caches, the kernel and TLS together took
about 55 µs for each write. Sending fewer messages helped most, and so did leaving TCP and record encryption out between
processes of one machine. After that the loop's share was worth having. Three alternating pairs of runs of 4 s of `drift`
at 4,096 ToRs, on a machine shared with builds:

| | Cores | p50 ms | p99 ms |
|---|---|---|---|
| Asio | 13.7, 12.8, 12.6 | 13.08, 12.88, 12.73 | 20.2, 19.2, 19.3 |
| Bare epoll | 12.6, 12.2, 11.6 | 12.90, 12.57, 12.54 | 19.2, 18.5, 19.1 |

Waking a process on an idle core, and switching to it, is now about a third of all the cluster's time. Three ways to wake less
were run three times each, against 9.4 to 10.2 cores without them, and none left the noise: holding frames that are not
urgent as a paced connection does (9.7 to 9.9), a nap of 50 µs after each turn of a host or switch (8.7 to 10.6), and
rounding timers up to 100 µs (9.9 to 10.6). Two of those twelve runs, one without any change, left over 1% of needs
unmet; the next fourteen did not, and the cause was not found. Rings in shared memory would save the copying but not the
waking, and nothing between machines, so they were not built.

**A slow peer is cut off, not waited for.** The limit is 16 MiB beside the largest frame queued. A plain limit would
have broken the connection at the first heartbeat behind a large snapshot.

**Ports are held, not passed.** `run` binds each port with `SO_REUSEADDR` and never listens on it. The node binds it
too. Nothing else can take it while the node restarts, and a dead node refuses connections at once, which a listening
socket inherited from the supervisor would not.

## Healing

Five network namespaces on a bridge, each running `cluster serve`; one was taken off the bridge and put back. The time
is from then until `cluster wait` returned, one run each.

| Cut for | 0.5 s | 1.5 s | 3 s | 8 s |
|---|---|---|---|---|
| All ready after | 0.35 s | 1.2 s | 0.98 s | 0.87 s |

The limit on silence was 2 s then.

## Stalls under packet loss

At 1% loss on one machine, 9 of 22 runs had left needs unmet, with stalls of up to 200 ms
([report-routing.md](report-routing.md) has the set-up). The kernel's `tcp_probe` and `tcp_retransmit_skb` tracepoints,
with `ss`, showed four causes.

| Seen | Cause | Cure |
|---|---|---|
| A feeder's connection stood still for 85 ms | Its resent packet was lost, and then the next; each wait doubled, from 24 ms | `TCP_THIN_LINEAR_TIMEOUTS`, and a least wait of 8 ms on the control path |
| Timeouts of 160 ms on connections that had carried little | The least wait was set after connecting, so the estimate began at the kernel's 200 ms and fell by a quarter each round trip | Set it before connecting or listening |
| One host got no circuit for a trace's first 180 ms | Inferred from the timing: its feeder's opening packet was lost, and the dial waited 500 ms | Further attempts join an unanswered dial |
| Idle connections between standbys and switches "timed out" | A limit of 2 s left room for one keep-alive probe | 2.5 s, which allows two |

The suspect had been the stream from collector to leader. The long stalls that were traced were all on a feeder's
connection, which `--tcp` exposes to the loss too. That is why datagrams for reports had not helped.

Sixteen alternating runs each, of 3 s at 512 ToRs, with fresh seeds:

| | Runs with unmet needs | p99 ms: median, worst | Longest retarget |
|---|---|---|---|
| Before | 8 | 44, 102 | Never met |
| After | 0 | 29, 49 | 113 ms |
| After, with Reno in place of this kernel's BBR | 0 | 31, 39 | 97 ms |

I suspected BBR, which paces and sometimes cuts its window to four packets for 200 ms. Before the dial was mended, 3 of
10 runs had unmet needs under BBR and none under Reno, but the gap went with that cure. Reno made no difference on real machines
either, so the choice stays with the system.

## Scheduling

Five ways to make static and rotor switches yield were run once each on full-size `drift`, on a machine that builds
were keeping full: nothing, a short time slice for the control path with `SCHED_BATCH` for bulk, `SCHED_BATCH` alone,
nice 10, and `SCHED_IDLE`. None kept up, and the noise was larger than most differences. One result was clear:
`SCHED_IDLE` starved the rotors (0.59 cores against 3.19), and p99 of the release step went from 77 to 635 ms. So bulk
work keeps its full share, and only gives way at wake-up. That this helps on a quiet machine was not shown.

## A storm of handshakes

Starting 1,140 processes on that busy machine took 21 s twice, and then 113 s. In the slow start the logs had 14,190
lines of ToR hosts giving up on a collector's handshake, and one collector ended with 716 connections in place of 44.
A host that is not answered tries the next collector, and a handshake that timed out after 5 s began again, so
slowness made more work. Handshakes now get 30 s. A node takes one new connection and two handshake steps a turn, so a
crowd waits in the kernel's queue while the node goes on serving the peers it has. The next start, as busy, took
52 s, and no collector had more than 95 connections.

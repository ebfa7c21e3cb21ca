# The route of a demand report

[One route](one-route.md) has replaced these shortcuts.

## The problem

Report and plan is the largest step of a retarget after the dark time: 1.4 of 12.6 ms at the median in rehearsal. A report
goes from host to collector to leader, on streams. The collector adds a hop and a second wait for `batch_us`, and on a
stream one lost packet holds up every report behind it. Both alternatives were built, as `control.urgent_to_leader` and
`control.report_datagrams`. Both were off by default. [Rationing by tokens](planner-shards.md) later turned the first on.

Live figures are from `bench/measure.py` on `drift`: 512 ToRs on 4 hosts, 2 s traces, the variants alternating on each
seed. The 32-core machine was shared with builds (load average 165 to 245), and the runs had priority over them. Compare
only within a table: the same case moved by 10 ms at p99 as the load changed. Times are in ms, one value a run.

## Urgent reports straight to the leader

A collector's answer names the leader. The host sends it a copy of each urgent report, under the same sequence number,
so the collector's later copy is ignored. Ages still come only from collectors, which also keep the standbys warm.

| Rehearsal, 4,096 ToRs, 0.5 s | p50 | p99 | Worst after the leader is paused |
|---|---|---|---|
| Collectors | 12.66, 12.61, 12.56 | 13.23, 13.18, 13.14 | 44.5, 44.5, 44.9 |
| Straight | 12.19, 12.20, 12.17 | 12.76, 12.68, 12.64 | 44.8, 44.8, 44.8 |

| Live | p50 | p99 | Report and plan, p50 |
|---|---|---|---|
| Collectors, Unix sockets | 14.47, 13.57, 13.32 | 20.7, 20.1, 18.7 | 1.66, 1.49, 1.42 |
| Straight, Unix sockets | 14.36, 13.54, 13.24 | 21.0, 18.7, 17.4 | 1.45, 1.27, 1.15 |
| Collectors, TCP | 17.93, 16.53, 15.07 | 29.1, 31.1, 20.9 | 2.83, 2.23, 1.91 |
| Straight, TCP | 16.57, 14.53, 14.54 | 30.5, 20.6, 20.4 | 2.08, 1.43, 1.38 |

Going straight wins at this size: about 0.45 ms in rehearsal, 0.1 ms on Unix sockets and 0.5 to 2 ms on TCP, at the
median. At p99, live, the gain is within the noise.

It stays off because its cost grows with hosts, and rehearsal does not charge for messages. Each host may send the leader
2,000 urgent reports a second, so 13 busy hosts can fill a budget of 25,000 packets a second. At 1,000 hosts, pacing would
have to space each of the leader's connections about 50 ms apart. That is arithmetic: it was not run on many machines.
Collectors work at every size, and on one machine they cost 0.1 ms.

**A first version lost.** Hosts dialled the leader with their first urgent report. In six runs the worst retarget was 33
to 40 ms, against 19 to 32 (and one of 67) through collectors. Hosts now connect to every replica at boot, and that tail
went.

## Datagrams

A host splits its rows into reports of at most 1,400 bytes, each with its own sequence number. They are sealed with
OpenSSL's ChaCha20-Poly1305 under a key exported from the pair's TLS connection. DTLS was not built: it would need a second
handshake, with its own timers, between two processes that already share a secret.

A collector used to pass on all of a host's rows after any gap in its sequence, in case another collector had told the
leader something else. With datagrams, each loss would have done that. A report now says when the host last sent rows
anywhere else, and only a gap that covers that point counts.

The whole cluster ran with `--tcp` in a network namespace of its own, on Linux 7.3, with a loopback MTU of 1,500 and
`gso_max_segs 1`. For loss, the nftables input rule `numgen random mod 100 0 drop` hit every link, not only reports.

| | Streams, p50 | Datagrams, p50 | Streams, p99 | Datagrams, p99 |
|---|---|---|---|---|
| No loss | 15.0, 14.6, 14.8 | 16.1, 15.2, 15.6 | 22, 21, 20 | 26, 23, 23 |
| 1% loss, first batch | 18.5, 16.7, 17.7 | 18.4, 17.2, 15.4 | 200, 41, 169 | 37, 35, 36 |
| 1% loss, second batch | 15.5, 16.2, 16.2 | 14.9, 16.2, 17.3 | 41, 40, 44 | 60, 99, 93 |
| 1% loss, `stale_after_ms = 200` | 16.0, 18.8, 16.2, 16.0, 15.9 | 17.8, 16.6, 16.1, 16.7, 15.8 | 35, 40, 77, 142, 50 | 147, 46, 152, 40, 43 |

Without loss, datagrams were slower in all three runs. At 1% loss nothing separates the two: the median p99 of eleven runs
is 44 ms on streams and 46 on datagrams, and needs went unmet in four runs against five. With both settings on, p99 was 38,
158 and 35. Streams stay: they need no second port, and can be paced.

**Two wrong guesses.** The first batch looked like a clear win for datagrams, and the second reversed it. In both, the bad
runs had a long tail in the report and plan step, of up to 216 ms at p99. The next guess was that a late answer made hosts
change collectors and pay for a handshake. Five times the patience (the last row) did not cure it. The causes lay in
[TCP's timers](transport.md#stalls-under-packet-loss), on connections that both variants share.

## A collector that has lost only the leader

Such a collector went on answering its hosts, so they stayed, and were stale for as long as the fault lasted.

| Option | Why or why not |
|---|---|
| The collector stops answering | Not built. With no leader at all, every host would move from collector to collector, and the standbys would go cold |
| Its hosts report straight to the leader | Not built. They may not know who leads, and the leader's load would grow with hosts |
| **It says so, and its hosts look for one that does not** | Kept |

The leader's heartbeat says whether it hears the collector, so a loss in either direction counts. A host asks another collector
with an empty report. It moves only if its own is still cut off a heartbeat later, since a new leader may reach the other first.
A collector that has just started tells only the hosts that it serves that all is well; at first it told every host, and one that was
restarted while cut off drew its own back.
A host asks the same three in turn, so that a long outage of the replicas does not connect every host to every collector. If all three
are cut off too, it stays stale. In virtual time, with the defaults, the hosts are fresh again within 0.4 s of the cut.

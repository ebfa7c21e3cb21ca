# Degrading in place of collapsing

## The problem

On a starved machine the live loop did not slow down, it collapsed. Pairs without circuits spill onto rotors and static
routes. A circuit's traffic costs one frame a period; the same bytes on a static route cost a search and three or four
frames. That took the hosts' time, which delayed reports and releases, which left more pairs without circuits. The slice
of work in one tick also grew with the backlog, so a late host answered its switches later still.

All figures are at 4,096 ToRs, with 2 s traces, on a 32-core virtual machine that idle-priority compilers kept at a load
of 30 to 55. They evict the caches, so single runs differ by a third. Builds were run in turn.

## What a late host does

It joins steps and sends longer frames in larger pieces, so its work falls as its lag grows, and its slices stay short.
A frame had to be able to name more than two rounds for that, or a long one would have looked like a burst.

| Live, under `taskset`; one run each | Before: p50, p99 ms | Direct share | After: p50, p99 ms | Direct share |
|---|---|---|---|---|
| `squeeze`, 12 cores | 21.6, 45 | 0.89 | 18.0, 38 | 0.90 |
| `squeeze`, 10 cores | 74, never | 0.65 | 26, 65 | 0.87 |
| `squeeze`, 8 cores | Never | 0.26 | 65, never | 0.75 |
| `overload`, 10 cores | 100 | 0.56 | 40 | 0.75 |
| `drift`, 8 cores | 31, 61 | 0.86 | 24, 40 | 0.88 |
| `shift`, 8 cores | 45, 70 | 0.83 | 41, 59 | 0.84 |

With frames of four periods only, `squeeze` on 8 cores had a direct share of 0.54, so a second level of eight was added.
Growing the grain with the number of frames, and not with the lag, was rejected on paper: it would also blur rehearsals
of the baselines, which are never late.

## What a punctual host costs

Rehearsals were compared by running both builds at once on one core. Seconds of CPU for 2 s of `drift`:

| Change | Result | Kept |
|---|---|---|
| From 16 hosts, circuits' frames and rotors' messages each three periods, and tiny pairs gathered three times as long; no book for servers that cannot be too slow; one rotor takes a whole tick's spread traffic | Frames, from dispatch to delivery: 1.68 to 0.82 | Yes |
| A pair that its circuits carry whole skips the sharing of uplinks; bytes are counted by pair and dealt to ports only in frames; the inner loops do not divide | Queues: 2.04 to 1.53 | Yes |
| Every pair looks up the transit to its destination | 0.46 more, in one load that missed the cache. Only pairs over an eighth of a link do now | No |
| A ToR with room to spare joins its steps for 20 ms | 1.2 million steps settled in place of about 2.1 million, yet 1.55 against 1.39; live, 100 ms of a host against 95 | No |
| Inlining the choice of a rotor; prefetching where the next frame goes | Each within 4% | No |

Joining calm steps was meant to be the large gain, as it makes work follow changes. But a steady step was already
cheap. The time goes to what changes and to frames, each of which touches memory that has left the cache.

Live, one host's time in the data plane over 1.9 s, in three pairs of runs:

| | Before, ms | After, ms | A slice at p99.9, µs | All hosts, cores | Rotors, cores |
|---|---|---|---|---|---|
| `drift` | 172, 198, 236 | 122, 134, 103 | 104 to 66 | 5.2 to 4.5 | 0.7 to 0.5 |
| `squeeze` | 268, 268, 254 | 156, 201, 155 | 116 to 113 | 6.4 to 5.5 | 0.8 to 0.5 |

That is 59% and 65% of what it was, where the aim was half. The longest slice in a run was 86 to 242 µs.

## The wrong guess

That the data plane was most of a host's time. It was a third, and is now a fifth. Over half is the kernel's, at
about 10 µs a message. On `drift`, a host handled 43,000 messages in 1.9 s: 23,000 of the handshake, 9,000 of reports and
arrivals, and 10,000 of frames alone and heartbeats.

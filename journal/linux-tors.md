# Linux ToRs, and how the lab measures them

## The problem

Promise 1 was easy for an emulated ToR for two reasons. It sends only while its agent runs, so a lease that the agent watches is
enough. And its frames share a channel with its releases, so a release cannot overtake the last frame. A kernel keeps forwarding
when the agent is frozen, and has packets queued when a rule goes.

## The interface

`TorDriver` therefore has two calls that the emulated queues ignore: `extend_lease` and `draining`. A release waits for the second.
So does a request for a new session, which is easy to miss: a switch takes that request as the release of every port.

Emulated frames still ride in the sessions' messages. They reach the driver through `InBandTraffic`, which a real driver lacks.

## Talking to nftables

| Option | Verdict |
|---|---|
| libnftables or libnftnl | Not built. They are under the GPL, and this program is under the Apache licence |
| Running `nft` for each change | Not built. It puts the start of a process into every retarget |
| Building rules as netlink messages | Not built. It needs an encoder for each kind of expression, and nobody could read the rules in the source |
| `nft` loads fixed rules once, and only map elements change, through libmnl | Chosen. Three kinds of message are enough |

nft cannot feed one lookup into the next, so the packet's mark carries the results. That costs users the mark on those interfaces.
`ether daddr set` compiles to a test of the *input* interface's type, which a packet made on the ToR itself does not have. The rule
writes the raw bytes instead.

## A lease that cannot come back

At first a lease was a map element with a timeout, added under an unused number and then pointed to, so that a frozen agent could not stretch it.
Two things still brought one back. Timeouts stand still in a suspend. And a firewall that loads saved rules restores the circuits and leases of that moment.

| Option | Verdict |
|---|---|
| A table with the `owner` flag | The user's whole reload would fail, since the saved rules name the table |
| BPF on tc, with the boot clock | Solves both, and makes reads a memory scan. Not built: it needs more rights, and drops the documented table |
| Watch the table, and load it again | Needed, but packets go astray until the agent reacts, and for a whole lease if it is frozen |
| Key each lease by 17 ms slots of the date, and keep the timeout | Chosen. The date covers a suspend and a late write; the timeout covers a date that is set back |

nft lists dates in whole seconds, and the keys have their low bits set, so a saved copy matches nothing. Circuits carry such a key too, for a reload that
merges into the live table. nft reads a mask as seconds, so that one rule is built over netlink. A first version took its own events for another
program's when they overflowed the socket, and reloaded for ever; a socket filter now drops them.

With an hour added to each timeout, the lab counted 19 packets into dark links while a ToR agent was dead and 8 more while one was
frozen. So few, because TCP backs off. With the real timeouts it counted none.

## Knowing that a circuit has stopped

At first the queue had only to be found empty for `drain_us`. That is a wait and not a proof: a core that is stopped for longer between the rule and
the queue could still send a packet. The agent now waits for an RCU grace period first: see [bug 74](bugs/074-late-packets-and-late-sets.md).

## Timing a retarget

The lab first read the agents' own histogram, and it was wrong both ways. TCP's bursts make a pair seem to want a second circuit, again
and again. Each time restarts the agent's stopwatch, so 181 of 527 retargets took no longer than the dark time. Second circuits that
came when a port was free counted as 160 ms and more. There had been only 296 moves. The lab now takes kernel timestamps of two
packets, which gives one time for each move and includes detection.

These runs shared 32 cores with builds, at a load of 50 to 75, so only the medians mean much:

| Circuit spines | Counter read | Threshold | `drain_us` | p50 | p99 | Gb/s |
|---|---|---|---|---|---|---|
| 2 | 1 ms | 10% | 1,000 | 20.1 ms | 41.0 ms | 5.3 |
| 2 | 1 ms | 17% | 1,000 | 20.2 ms | 53.6 ms | 5.4 |
| 4 | 1 ms | 10% | 1,000 | 16.3 ms | 74.4 ms | 6.9 |
| 4 | 0.5 ms | 10% | 300 | 15.9 ms | 49.2 ms | 6.5 |

The guess that a higher threshold would help, by ending the second circuits, was wrong. More spines did. The likely reason is that with
two, a flow that has just stopped still seems to need both ports. The lab has four, reads every 0.5 ms and drains for 0.5 ms.

With those settings, four runs of 8 racks at a load of 50 to 90 had a p99 of 32 to 56 ms, and a gain of 2.8 to 4.0. 16 racks
that moved every 100 ms had 54 ms and 1.5. None put a packet into a dark link, and none met the aim of 20 ms.

Later runs of 4 s showed a p50 of 19 to 22 ms. The guess was slow nftables commits, but they take 0.4 ms. A trace of the meter showed
samples of 0, 16 or 33 kB a millisecond against a threshold of 12.5, so a steady flow seemed to stop and start. One run each, at a load of 30:

| | p50 | p99 |
|---|---|---|
| Reads each 1 ms | 24.1 | 40.8 |
| Counts spread over 256 kB of the link's time | 18.9 | 46.4 |
| Over 512 kB | 20.7 | 34.7 |
| 256 kB, and reads each 0.5 ms | 19.8 | 32.4 |
| 256 kB, and a threshold of 5% | 17.4 | 27.9 |

With the last row's settings, an idle machine gave a p50 of 15.7 ms and a p99 of 26.8, and nine moves in ten took under 18.

Stamps at each hop then found the rest. The slow flows were counted within 1 ms, but first reported after 7 to 9. A flow that starts again sends ten segments for each round trip,
which on the loaded static path is 25 to 55 Mb/s: just under the threshold of 50. And the meter took only an eighth of a link for a change worth reporting at once, whatever the
threshold. The early guess, a second dark time, was wrong.

| Change | Effect, in ms |
|---|---|
| A change as large as the threshold is urgent, and the lab's threshold is 2% | First count to first report: from 1.0 at p50 and 8.7 at p99, to 0.03 and 0.25. The two were not timed apart |
| A pair's only circuit is one map element, not 64 | Confirmation to installed: from 0.76 to 0.34 at p50 |

On an idle machine p99 went from 22.7 to 16.4, and was 19.0 on a noisy host. Beside builds it was 49. There the meter also reads low, since it gives a late read's
rate to the time after the read and not before. That is not mended.

## What the agent costs

Cores for one agent among 4,096 ToRs with 16 spines, on a loaded machine.

| Active destinations | 0 | 16 | 64 | 512 | 4,095 |
|---|---|---|---|---|---|
| A named counter for every ToR, read each 250 us | | 0.84 | | | |
| Counters that the packets make, and that expire | 0.21 | 0.32 | 0.34 | 0.82 | 0.99 |
| Also read each 1 ms, and 4 us later for each destination | 0.08 | 0.12 | 0.13 | 0.25 | 0.96 |

A wake-up costs about 25 us here, so 4,000 a second miss a tenth of a core by themselves. The kernel starts its walk again for each 32 kB of a dump, so thousands of
counters cost their square; above 1,024 the agent now rests for three times the read.

Reports never name a pair below a 64th of a link, so counting it by itself was waste. The kernel now picks out the heavy ones: a destination gets a counter
while it sends, in each 40 ms, what that rate brings in 2 ms. The rest share one counter. A pair at half a link earns its own in 63 us.

| Way to pick them | Verdict |
|---|---|
| Sample packets at random | A slow link has few, so detection would suffer |
| Counters for groups, and a second read when one jumps | Two reads to get a rate, and more state in the agent |
| `limit` by bytes at the pair's rate | Its bucket holds a whole second |
| `quota` in an element that expires | Worked, but nft 1.0.6 cannot load such elements from saved rules, so a firewall's reload failed. A test caught it |
| `limit` of 1 byte a second, whose burst is the quota | Chosen |

On an idle machine the agent now takes 0.077 cores with no traffic, 0.112 with 16 heavy destinations, and 0.096 with 4,095 light ones. Hundreds of heavy ones still cost as in the
table above. What is left is 1,200 wake-ups a second at about 60 us each, and 2 us for each counter, which the kernel sums over 32 cores. Reading less often would meet the aim
of 0.1, at the price of retarget time.

## Agents in other languages

The question was what to publish. Publishing the sessions themselves would have made every outside agent implement TLS identities, gateways,
collector failover and the demand estimator, and would have frozen a wire that changes with each release. That was not built. Instead the
outside agent is one more `TorDriver`, on a local socket, with eight messages. The price is a `heliostat tor` process beside each agent,
and up to one counter period of delay each way, as the socket is polled.

A lease crosses that socket as a time on the agent's own clock, counted from a reading that the agent sent. The first draft granted it in
the tick that read the message. But a tick's time is taken before its reads, so a process that was held up between the two would have
stretched the lease by the delay. The grant waits for the next tick.

The C++ side uses protozero, because the gRPC module loads its own libprotobuf into the same program.

## What is still wrong

TCP sends what its path takes, so a pair on a slow static path never shows the demand that it has. The operator must set the threshold
below that path's rate. Counting a standing queue as demand would remove the setting, but Linux keeps queues by interface and not by
destination.

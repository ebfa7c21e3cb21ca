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

## A timeout that a frozen agent cannot stretch

An element's timeout runs from when the kernel gets it. An agent that is frozen between reading its clock and sending the message
would install a whole lease after the switch had given the port away. `meta time` is absolute, but follows the date, which can be set
back. So a lease is added under a new number that no rule leads to. The agent reads its clock again, and points the uplink at that
number only if under 5 ms have passed. A freeze after that points at an element that has expired.

With an hour added to each timeout, the lab counted 19 packets into dark links while a ToR agent was dead and 8 more while one was
frozen. So few, because TCP backs off. With the real timeouts it counted none.

## Knowing that a circuit has stopped

The queue must be found empty for `drain_us`. That is a wait and not a proof: a core that is stopped for longer between the rule and
the queue could still send a packet. Waiting for an RCU grace period would cover that, but takes several kernel ticks of 4 ms, and
was not tried.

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

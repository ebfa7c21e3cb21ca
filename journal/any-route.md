# Messages that take any route

## The problem

A host's sessions and emulated links lived on one gateway's connections. A move to another gateway closed them all, and wrote off every byte that was not yet acknowledged.
On 500 noisy machines hosts moved 2,000 to 8,000 times in 43 s, with no fault. Control also queued behind frames: in the gateway, on the host's connection, and on its one thread.
Sending by two routes, which is the cure for a slow gateway, needs copies to be harmless first.

## The header

Each frame still has 8 bytes. The seven bits that numbered a host's moves now hold **the wire version of the payload**. A gateway copies them unread, so during an upgrade a message can differ in version from the connection that carries it.
Today a receiver refuses any version but its own. That test, in `Transport` and `GatewayRoute`, is the place to accept the one before.

A relayed payload begins with 24 bytes that only the two ends read.

| Field | Use |
|---|---|
| `number` | A copy is dropped by it, before decoding. Each boot counts from a random 64-bit place, so it also names the boot, and a stream needs no opening |
| `expected` | Acknowledges the other direction |
| `kept_before` | Lets the receiver skip what the sender has given up, and tells a restarted one where to begin |
| `attempt` | Rises when the sender starts again from its oldest. The switch answers by the gateway of the latest |
| `failed_attempt` | Asks for a new attempt, once, after a gap |

A message on a direct connection has no number, as it can have no copy. `Stream` knows nothing of gateways, so reports can use it when they take two routes.

## One stream below the nodes, or nodes that need no order

| Option | What it takes |
|---|---|
| Make the handshake free of order | A grant number on every confirmation, rest, request and release; a record of released grants at the host; repeats of each change until acknowledged; an audit that ignores repeats. Frames need ordered delivery anyway, so they need a second mechanism |
| **A numbered stream in the transport** | 100 lines, for both. Leases, the audit and `spec/handshake.pml` are untouched, and still hold if the stream fails |

The first was the plan, and was not built. Its gain would be that an urgent message never waits for an earlier one. The stream gets the same by sending all that is unacknowledged on each route that it uses: at rest that is one renewal.
So each route carries an unbroken run of numbers, and the receiver needs no buffer.

`spec/routes.pml` was written first, and fails without any one of seven safeguards. `StreamUnderFaults` runs the code under loss, repeats and any order.
The fault simulation has no gateways, so it does not run the stream. It goes on repeating and reordering messages at the nodes, where a gap still closes a session.

**Nothing is repeated on a timer.** Under overload every route is slow, and timed repeats would add to the load, as moves once did ([bug 761](bugs/761-an-overwhelmed-emulation.md)).
A repeat needs a move, or the receiver's word of a gap. A message is kept for a lease, and a stream keeps 4 MiB at most.

The three-step hand-over between gateways is gone, since every move now loses nothing. The choice of gateway is as it was.

**The cost:** losing a gateway no longer tells either end anything. If a host dies together with its gateway, the switches notice after `quiet_after_ms`, and not at once.

## Emulation off the control path

A host's emulator has its own transport, and says so in the TLS server name. Its peers number it as another host, with the top bit set, and the nodes never see that number. So no role is added, and no certificate changes.
The relay of frames through the agent's thread is gone, with and without gateways.

With four or more gateways, the first half carry only control, and connect only to the demand-aware switches. With fewer, a half would have no spare.

Where gateways are so divided, every emulated host has two threads, even on one core. Each used to look at the other's work every 2 ms, which for 865 hosts would be 865,000 wake-ups a second at rest. They now do so only within a second of traffic, and otherwise every 32 ms.
Otherwise a small host keeps one thread, and one connection to each peer.

## What was measured

All on one machine at a load of 100 to 190, so no retarget time was taken.

A node was paused three times under steady traffic, with 4 hosts. One run each.

| Paused | Gateways | Dropped |
|---|---|---|
| A demand-aware switch, for 0.4 s; for 1.5 s | 4 | Nothing; nothing |
| A gateway for control, for 0.4 s | 4 | Nothing |
| A gateway for frames, for 0.4 s | 4 | 32 GB, nearly all as `buffer_overflow` |

A host still waits `quiet_after_ms` before it leaves a silent gateway, and its links count as quiet by then. A second route that is already connected [ended that](two-gateways.md).

**A wrong guess:** that second connections could be had at every size. `bench/crowded-start` has 20 hosts, 2 gateways and 6,000 packets a second, all of which are used.

| Build | Ready after, s |
|---|---|
| Before shared heartbeats | 20 |
| With them | 8, 11 |
| And streams, with two connections from each host to a gateway | Not in 30, three times of three |
| And streams, with one | 11, 16 |

Even at its slowest, a host's connection costs 32 packets a second, and there was no room for 20 more. With four gateways and 10,000 packets, dividing them was ready in 7.2 s against 6.0,
as the connections that control gateways no longer have to static and rotor switches pay for part of it. So a host gets a thread for the sake of gateways only where they are divided.

# Rings in shared memory

## The problem

On one machine, most of a cluster's cores went on messages. Every message was a write to a Unix socket, a wake-up and a read, and a busy leader spent a third of its loop in those calls.
Coarser frames, reports and batches had saved 5 to 13%, and each delays something.

## The design

Two nodes of one user meet on a socket as before, with the same handshake. Each then passes the other a ring of 256 KiB, in a sealed memory file with no name, so nothing is left behind when both have gone.
A writer makes a system call only if the reader has said that it sleeps.

- **The socket stays open.** It is the only way to learn at once that a peer has died. What the peer left in its ring is read first.
- **Nobody waits for the other's offer.** An end writes to the socket until it has the ring, and a reader empties the socket before it starts on the ring. An end that cannot get memory offers nothing, and both keep to the socket.
- **No lock is shared.** A process may be paused or killed at any instruction. A peer marks a sleeper as awake only after it has rung, and only for the sleep that it rang for. `spec/ring.pml` loses a wake-up without either rule.
- **A full ring is a full socket.** The rest waits in the writer, and the same limit cuts off a peer that does not read.
- **Clients keep to sockets,** as do a node's peers past the 128th, since every turn looks at every ring.

## What they gain by themselves

4,096 ToRs on 32 cores that ran nothing else. Three 2 s traces, each through one build with and without rings, in random order.

| | `squeeze`, p99 ms | Its cores | `shift`, p99 ms | Its cores |
|---|---|---|---|---|
| Sockets | 19.6, 17.7, 16.8 | 22.0, 21.1, 20.7 | 18.1, 17.9, 20.4 | 10.4, 9.9, 9.6 |
| **Rings** | 16.8, 15.9, 16.0 | 19.4, 18.7, 18.6 | 17.0, 17.0, 16.9 | 9.8, 9.3, 9.2 |
| A bare loop on sockets, with no emulation | 14.6, 14.6, 14.6 | 12.0, 11.6, 11.3 | 16.0, 16.2, 15.5 | 3.1, 2.7, 2.6 |

The hosts and the demand-aware switches save a core each. The replicas save only 0.1 to 0.2, though the leader's profile was the reason for trying. Its peers mostly sleep, and ringing for one costs what the write did.
The estimate in [waking-and-page-faults.md](waking-and-page-faults.md), of 2 cores, was right. The hope of serving twice the ToRs was not: [sharing-cores.md](sharing-cores.md) says where the rest goes.

## Tests

`tests/live/ring_test.cpp` has the move from socket to ring, a peer's last words, a reader that never reads, a refusal of memory, and that no mapping outlives its connection. The live tests that kill and pause processes all run over rings.
ThreadSanitizer passes, but proves little here: the two ends map a ring at different addresses, so it cannot see that they share it. The model is the evidence for the protocol.

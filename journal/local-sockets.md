# Finding a peer's Unix socket

Local peers still find each other this way, but [rings](rings.md) have replaced the socket for their messages.

## The problem

A process listened on an abstract Unix socket named after its address, and diallers tried that name before TCP. The
abstract namespace has no owners. A program that bound the name first, or during a restart, got every local connection.
TLS kept it from learning anything, but the dialler waited 30 s for the handshake and then dialled the same name again,
while the peer's TCP port answered all along.

## Options

| Option | Verdict |
|---|---|
| Use the socket only if `SO_PEERCRED` shows our own user | Does nothing about a stray process of that user |
| Derive the name from a secret | `/proc/net/unix` shows it to everybody, and it is free again at each restart |
| Fall back to TCP after a short wait | A stranger looks like a busy peer. At start-up, when handshakes queue, honest connections would end up on TCP for good, which [more than doubled p50](retarget-time.md) when that was measured |
| A socket file in a private folder | The cluster's folder is read-only under systemd, a path is limited to 107 bytes, and files outlive a killed process |
| Shake hands over TCP, learn a name, and shake hands again | Doubles the costliest part of start-up |
| Ask at the TCP port, before TLS, for a name drawn at each boot | Chosen |

Only the last was built. It has no timer and no guess: the name comes from whoever holds the port, who bound it before
anybody could know it. The answer needs no authentication, because the handshake follows on whichever socket is used. If
the name cannot be reached, the handshake goes on over the TCP connection that is already open, and no frame is lost.

It costs one loopback connection and one round trip for each local connection. That connection is closed with a reset, so
that thousands of them do not hold ports for a minute.

With a silent program on the old name of `tor:0`, 0.3.0 was still not ready after 6 s, and this design was ready in 1.1 s.
`up` at 4,096 ToRs took 3.9 s before and 4.1 s after, in one run each on 32 cores at a load of about 50. All 2,399 sockets
were then Unix sockets. Before, 22 had stayed on TCP, probably from dialling between a peer's two calls to listen.

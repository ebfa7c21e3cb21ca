# gRPC on the agent's own loop

**Problem.** gNMI is the only way to a real switch, and through it the main job failed. With 4,096 ToRs on 256 duplex devices of 576 ports, two-way `drift` had a p50 of 144 ms, and 17% of its needs were never met.
[Earlier profiles](gnmi-at-4096-tors.md) were flat, and pointed at messages and wake-ups, not bytes. An agent had 125 threads, and each device was a process of 40.
Four bugs, [4011](bugs/4011-a-long-refusal-ended-the-contact.md) to [4014](bugs/4014-one-stream-a-connection.md), were in or beside the same client.

## One spine, change by change

One spine of 16 devices, `run --gnmi --control-only`, with two-way `drift` at half its pace: about 12,000 moves a second. Processor time is that of the busiest two seconds.
The machine had a load of 100 on 32 cores, so caches were cold, and only ratios count. Each cell has three runs.

| Each on top of the last | Agent, µs a move | Devices, µs a move |
|---|---|---|
| No gNMI: optics inside the agent | 20, 17, 20 | |
| Stock gRPC at both ends, and a process for each device | 74, 95, 81 | 92, 108, 92 |
| The spine's devices on one thread, on libnghttp2 | 83, 101, 90 | 40, 49, 49 |
| The agent on stock gRPC with one queue and one thread | 80, 93, 93 | 35, 47, 43 |
| The agent on libnghttp2, on one thread beside its loop | 58, 75, 81 | 37, 47, 60 |
| **The same, inside its loop** | **60, 52, 56** | **52, 41, 47** |

A faster end makes the other look worse, since Sets get smaller once neither is saturated. By the medians, a move went from 173 µs to 103. The part that gNMI adds to the agent went from 61 µs to 36, against 73 with stock gRPC on one queue.
That is a clear win, so one layer now serves both ends, and the program no longer needs libgrpc or a module of its own. The rows in between are [a patch](paths/stock-grpc-on-one-queue.patch).

Letting disconnections and unblocks wait 6 ms for a move, and not 2, made no difference that showed here: 52, 62 and 59 µs in the agent, and 39, 51 and 46 in the devices. It was left out.

## At full size

All 256 devices, on 32 cores that ran nothing else. Each row is one run of 3 s of two-way traffic. No promise was broken.

| | p50 / p99, ms | Never met | Dark step, p50 / p99 | Cores of agents, devices, the rest |
|---|---|---|---|---|
| `drift`, before | 144 / never | 17% | | |
| `drift` | 26.6 / 53.8 | 6 of 235,000 | 16.4 / 34.2 | 8.3, 6.1, 9.8 |
| `drift`, `--control-only` | 19.5 / 37.5 | None | 14.4 / 28.9 | 9.6, 7.8, 5.8 |
| `squeeze`, `--control-only` | 55.4 / 154 | 0.8% | 23.6 / 65.5 | 9.1, 6.4, 6.2 |
| `shift`, `--control-only` | 52.2 / 81.8 | None | 34.7 / 60.8 | 3.4, 2.1, 3.4 |

The targets for p99 are 20, 15, 33 and 33 ms, so all are missed. The limit for the dark step is 10 ms, and that step is about half of each p99. The rest is the leader's queue and planning, which had p99s of 12 and 11 ms on `drift`.
The devices' processes keep to no core, so they may be taking the leader's. That is a guess.

In a burst, the entries cost more than the messages. On one spine under `shift`, an agent's time was 55% in our own code, 20% in the kernel, 17% in copying and allocating, and 6% in libnghttp2 and the parsers.
No function of ours had over 6%. The devices' time was 33%, 25%, 32% and 10%. A move across two devices is several entries on each, and every entry has a path that is built as text, encoded, decoded to text and matched.
Every 2 s an agent also reads the whole state of all its devices at nearly the same moment, and now parses that in its loop.

## The design

libnghttp2 does frames, headers and flow control, OpenSSL does TLS, and libprotobuf-lite and protozero do the messages. We add what gRPC adds to HTTP/2: lengths, statuses, deadlines, keepalives and the choice of a connection.

| Question | Choice | Why not otherwise |
|---|---|---|
| Who reads the sockets? | A small loop whose epoll descriptor the agent's loop watches | In the agent's own loop, nothing could serve the last Set once that has stopped, and an orderly stop must wait for it. The small loop then moves to a thread |
| The driver's rare calls, such as claims and audits | They keep their sleeping threads, and post to the loop | They make a few calls a second. Turning them into state machines would gain nothing, and risk the fencing |
| When is a socket written? | Once, at the end of the turn; at once from a tick | An answer and a notification then share a packet |
| How does one device of a process fail? | A queued real-time signal names it. Each device has a loop of its own, so freezing is not watching that loop | A control socket would need the process to be ready first |
| Is a call ever repeated? | Once, if HTTP/2 says that the server has not seen it | Any other Set may have landed, and the session must be told so |

**What stays real.** Each device has its own TCP port and connections, parses every message, and keeps its dark time on a kernel timer. The tests keep a server on Python's stock gRPC, for TLS, logins, GOAWAY, compression and loss of power,
and use stock gRPC and curl as clients of ours.

**Costs.** The agent's loop now does its TLS handshakes, and parses a device's first state. A device of `run --gnmi` that loses power closes its sockets, as a killed process did.

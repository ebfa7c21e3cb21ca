# Silence is not death

## The problem

[On 165 machines](165-machines.md), seven runs of nine dropped traffic with no fault, at worst 9.8 TB. The machines lost up to two thirds of their time, but none failed.
A real ToR goes on forwarding while its agent stalls, a real rotor has no process at all, and a circuit outlasts a lease. So the question was which of those bytes a real fabric would have lost.

## What a real fabric loses: nothing, in these runs

Each test is one rehearsal of `squeeze`.

| Guess | Test | Dropped |
|---|---|---|
| Late circuits fill the buffers. The worst run missed 19% of its circuits' time | 4,096 ToRs, with hops of 4 ms, which missed 17% | Nothing |
| The link model was late, as every such run warned, and hosts' guesses drop too much | The same, with the model's switch paused for 200 ms at a time throughout | Nothing |
| Hosts that stall get no circuits | 1,024 ToRs, with all 16 hosts stalling for up to 600 ms, which missed 52%. `quiet_after_ms` was raised, so that nobody noticed | Nothing |
| Leases lapse | No agent stalled for a lease. The worst run's 174 GB of `lease_expired` and 167 GB of `link_lost` show that some *emulated* link was silent for a second | |

**The first two were my own guesses, and wrong.** Every drop that I could reproduce came from one rule: a link that had been silent for 250 ms counted as gone, though it closes only after a second.
The runs' summaries agree. One dropped `tor_down` although no agent had stalled for over 87 ms, so the silence was that of an emulator's thread or a gateway for frames.

## The mechanisms

| Cause | Mechanism |
|---|---|
| `tor_down` | Every host dropped all bytes for a silent host, which would have taken them on waking ([4701](bugs/4701-bytes-for-a-stalled-host-were-dropped.md)) |
| `no_route` | Spines list a host one by one, and a frame that met two silent links was dropped |
| `buffer_overflow` at a source | Silent spines were taken out of its capacity. `drift` has room to spare, and `squeeze` has not, which is why only that overflowed ([4702](bugs/4702-stalled-spines-overflowed-buffers.md)) |
| The same at a receiver | Its books shrank, and then refused what the spines had held |
| The same on waking | The link model had taken the host out, and kept no rates for it |
| The same after a feeder's stall | The ToR's clock ran on without it ([4703](bugs/4703-a-stalled-feeder-found-its-circuits-gone.md)) |

## The options

Promise 3 has traffic avoid a silent link after `quiet_after_ms`. That had to stay, and so did every drop that a real cut causes.

| Option | Why or why not |
|---|---|
| Avoid a link only after a lease | Not built. A real failure would lose four times as much, which weakens promise 3 |
| Keep using silent spines when the load needs them | Not built. With one frozen spine under `squeeze`, it would lose a spine's share for 750 ms more, where going round loses nothing |
| Avoid them for routing, but keep their capacity | Not built. It hides the overflow of a real failure |
| Park bytes for a silent host at their source | Not built. After a real cut that heals, it would deliver what a fabric loses |
| **Send bytes for a silent host on to it** | Kept. There is no other path, so it costs nothing, and it is exact: a pause delivers them, and a cut loses them |
| **Put off the steps that need a silent link** | Kept. The host then acts as a paused one does, and settles once it knows |

A host puts its steps off only if some ToR's streams are over half of what its other links carry. Light traffic and flows are settled at once, as before.
Each end counts the gaps in the other's sequence. A link that comes back with a new gap was really cut, and the steps that waited for it are settled without it.
Leases, sessions and the Spin models are unchanged, as is the audit of bytes.

## What each part gains

Rehearsed: 2 s of `squeeze` on 1,024 ToRs and 16 hosts, which is 763 TB, with one seed. Each victim stalls again after 100 to 400 ms. Cells are GB dropped.

| Stalled | Before | Sending on, and putting off for a host's own spines | And the link model keeps stalled hosts, and other hosts' links are waited for |
|---|---|---|---|
| 3 hosts, 300 to 600 ms | 11,420 | 12 | 0 |
| All hosts, 50 to 600 ms | 50,307 | 222 | 0 |
| 16 switches, 300 to 600 ms | 67 | 0 | Not run again |
| All 64 switches, 50 to 600 ms | 20,065 | 449 | 449 |

Live, 128 ToRs on 4 hosts with 4 gateways played 4 s of `squeeze`, which is 192 TB. In rounds, half of the hosts and gateways and 15% of the switches were stopped for 50 to 600 ms.
The machine was at a load of over 100. One run before dropped 10,726 GB, by four causes, and reported promise 3 broken. Two runs after dropped 395 and 70 GB, all as `buffer_overflow`, and reported none.

## What is left

- **Silences that overlap for over a lease.** A step waits for a lease at most, and is then settled without whichever links are silent at that moment. That is my reading of the last row, and perhaps of the live runs, which I did not trace.
  With `quiet_after_ms` raised, that row drops 0.09 GB, so the rest is needless too. An exact cure would give each step the links of its own time.
- **A machine that starves its processes for over a lease** closes links, and drops as before. One live run of `drift` that had four cores, shared with compilers, dropped 7.9 TB. With the whole machine to choose from, it dropped nothing.
- **The few MB** that [runs with stalling replicas](timings-with-two-routes-and-the-placer.md#processes-that-keep-stalling) dropped. Three rehearsals and that live run, at 198 ToRs on 8 or 16 hosts, did not show them. Their cause is unknown.
- **For 750 ms after a real silent failure,** receivers and the link model may count on a link that has gone. They can then drop too little, by at most that link's share.
- **Behind gateways, a cut of under a lease loses no message,** since the streams repeat them. So it now passes for a stall.
- It has not been run on many machines again.

## Tests

The fault simulation has a new trial with no other fault than long stalls, of any set of nodes and of hosts' gateways. Only a full buffer may drop a byte there.
Its gateways are still held links. The real routings run under stalls of up to 600 ms, of every process, in `two_routes_test.cpp`. The histories [now](promises-of-0.9.0.md) stall every role for up to 400 ms.

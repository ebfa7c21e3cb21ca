# 0.5.0 on 100 to 1,000 machines

## The problem

The aims were a p99 of 19, 23 and 23 ms for `drift`, `squeeze` and `shift` on about 100 quiet machines, 0.7 of 0.3.0's added delay on 250, and half of it on 1,000.
**All were missed,** but for two single runs on 260 machines. This records how much is the network's, and what was tried. [docs/scale.md](../docs/scale.md) has the method, and the figures of a later version.

## Against 0.3.0

In turn on the same machines and traces, as p50 / p99 in ms. "Bare" is a minimal loop with the same hops and syncs, and no gateways, emulation or encryption.

| Machines | Trace | 0.5.0 | 0.3.0 | Added delay at p99, of 0.3.0's | Bare |
|---|---|---|---|---|---|
| 102, the quietest set; `5213127` | `drift` | 20 / 33 | 24 / 39 | 0.80 | 18 / 29 |
| | `squeeze` | 28 / 52 | 43 / 71 | 0.69 | |
| | `shift` | 29 / 45 | 30 / 41 | 1.15 | 23 / 47 |
| 102, noisy; `368b16b` | `drift` | 19 / 58, 22 / 131, 21 / 128 | 21 / 137, 28 / 121, 24 / 157 | 0.93 | |
| | `squeeze` | 24 / 152, 28 / 146, 53 / never | 27 / 216, 32 / never, 32 / never | | |
| | `shift` | 24 / 82, 26 / 123, 26 / 92 | 33 / 154, 34 / 121, 37 / 125 | 0.72 | |
| 102, sorted by noise; `6564cd3` | `drift` | 23 / 51, 21 / 43, 24 / 50 | 24 / 62, 25 / 76, 26 / 49 | 0.77 | 19 / 35 |
| | `squeeze` | 25 / 62, 26 / 56, 28 / 81 | 28 / 83, 37 / 89, 35 / 71 | 0.72 | 24 / 54 |
| | `shift` | 26 / 209, 25 / 51, 24 / 43 | 35 / 63, 36 / 59, 34 / 57 | 0.83 | 24 / 54 |
| 260 | `drift` | 31 / 64 | 31 / 88 | 0.69 | 24 / 103 |
| | `squeeze` | 47 / 104 | 40 / 162 | 0.62 | |
| | `shift` | 39 / 96 | 45 / 108 | 0.88 | |
| 1,000; `2c1a5a3` | `drift` | 35 / 73, 31 / 87, 33 / 83 | 32 / 95, 38 / 86, 35 / 107 | 0.86 | 51 / never |
| | `shift` | 39 / 88, 39 / 94, 43 / 168 | 59 / 102, 56 / 114, 62 / 225 | 0.80 | 81 / never |

The bare loop's p99 on the sorted machines is too high: my script gave 0.8% of the needs to the wrong host. On 1,000 machines each of its switches writes to 865 hosts, and it is no floor.
On 260, `squeeze` dropped 4 to 92 GB as `no_route`, while one-core static switches were saturated; 0.3.0 dropped 9 GB. Hosts take 1.5 times 0.3.0's cores at every size, and twice on that `squeeze`.

## What the network gives

| Measure | Figure |
|---|---|
| An idle round trip, on any cluster | 2.5 to 3.4 ms; 6 to 11 at p99 |
| The same beside a run | 2.0 to 2.6; 12 to 14 at p99 |
| One connection | 0.5 Gb/s, with BBR or Reno: 150 kB adds 1.5 ms and 600 kB adds 9 |
| One machine, to four others | About 2 Gb/s |
| Time taken by the hypervisor | Under 3% on half of the machines, over 10% on a quarter, and about 50% on a few |

A need takes four hops, six if it evicts, and one or three more through a gateway. So on these machines the floor for p50 is about 16 ms, and one slow round trip puts p99 above the aims.
I had hoped to choose quiet machines: ten seconds of short sleeps showed each one's stolen time, and the worst quarter got only static and rotor switches. That set's p99 was less than half that of the set before it, and still no set was
as quiet as those of the earlier versions. Which replica leads matters as much: on one cluster, p50 went from 75 ms to 30 when the lead passed to another.

## The next bottleneck

**On 1,000 machines it is the trip between switches and hosts.** No process uses more than 1.5 cores or 18,000 packets a second. Of `shift`'s p99, release takes 24 to 33 ms and confirmation 23 to 69, against 15 at most for any other hop.
Both pass a gateway and wait for a one-core host, whose agent shares a thread with its emulator whenever there are gateways. A few hosts stood still for 50 to 100 ms in every run. Next I would give the agent
its own connection to the gateway, so that it can have its own thread, and let the release of an idle circuit wait for the next frame.

**At p50 it is bytes.** A `shift` commits in 5 to 10 ms, against 4 for `drift`, and [rehearsal reproduces that](rehearsal-costs.md#fitting-the-speed) from the speed alone. There, half the bytes would save 4 ms.
I looked at packing a stage's changes. They are in no order within a spine, so runs save only a third of the log's bytes, for a new format. Compressing frames would cost more than it saves on a real network. Neither was built.

[Pacing](pacing.md#timed-between-machines) and [gateways](gateways.md#passing-the-gateways-by) have what else was tried. Nothing gained more than runs differ by.

## What went wrong

**Both faults missed their runs on 1,000 machines.** I cut the leader off after the trace had ended, and the hosts were destroyed too late as well. Those became two more runs without a fault, of 8 s: 26 / 73 and 30 / 73 ms. The faults were then run on 260.
A fault on a large cluster should be scheduled beforehand, under a trace several times as long as it takes to apply.

**The recorder needed 5 s to connect,** and my script had allowed 4, as on 260 machines. It refused clearly, and the series was started again.

**A stall after hosts were destroyed.** On 260 machines, 16 hosts were cut off about 3 s into the trace, and the survivors' p99 stayed at 56 to 64 ms. About 4 s later, while those machines were being destroyed, the leader found switch after switch stalled,
the term rose by two, 122 hosts stood still for up to 312 ms, and some dialled their gateways again. The run dropped 127 TB from full buffers, and 42,000 of the survivors' needs were never met. Since every role stalled at once, I suspect
the virtual network, which was being changed just then. But the dead hosts' connections had timed out 1.5 s before, so a fault of ours is not ruled out.

**One `shift` at 209 ms.** In its first burst, the 9,000 needs that had to evict were lit 180 ms late, on ports that had been emptied by then. It happened once in some fifteen runs, and not in six rehearsals. The planner then forgot a blocked need after 2.6 ms,
while the rows of a burst came over 5 to 12. It now keeps them through a burst, and the three runs on 1,000 machines showed no such wait, which is too few to prove the cause.

## Before `bench/machines` runs on about 160 machines

The question for that run: with gateways divided and links nearly silent at rest, which machine in the middle now sets p99, and how far is that from the bare loop on the same machines?

- 165 machines give 75 hosts and 13 gateways, or 118 hosts with `--control-only`. The first needs 8 cores for the recorder, five need 6, about 41 need 3, and the rest one.
- Four programs, three cases and three runs are 36 turns of 33 s, or 20 minutes. A turn cannot be played again on the same machines without preparing anew.
- The recorder's results are 35 to 50 MB, and the bare loop's are on the first replica's machine. Fetch each of those by itself.
- The tool has run only on namespaces: never on over 24 machines, or with real lost time. With four gateways on 14 of them, it needed no change.

That run is in [165-machines.md](165-machines.md).

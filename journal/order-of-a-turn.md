# The order of a turn, and who runs where

## The problem

A turn read up to 1 MiB from every socket, ticked once, and only then wrote. A command waited for the leader's accounts, an append for
the prepares, a follower's acknowledgement for its applying, and a release for frames. The `confirm` step of the results was a remainder, which hid all that.

All figures are p99 in ms, from single 2 s runs at 4,096 ToRs on a shared 32-core virtual machine. **One setting gave 19.9 and 28.4 within a minute**,
so they rank only large effects. [roofline.md](roofline.md) has the hops.

## Stamps

Each hop now ends at a time that a process noted. Reports carry the time of sending, and the leader attaches what it has heard to its next stage. An event
for each report would have pushed stages out of the ring that observers read. Percentiles of hops do not add up, so each hop also has its mean over the needs around p99.

## Control and bulk

The class follows from a message's first byte, so no peer can claim one, and bulk waits undecoded. Three cases needed care:

- A broken connection is reported after the bulk that came on it.
- A write that fails in mid-tick must not call the node. The next flush reports it.
- After a stall, a tick that ran before the waiting frames would take their senders for silent. A loop that is 10 ms late takes all bulk first.

A command rests on the leader's memo, since its own sync may have completed the majority. So every flush takes Raft's output first.

## What each change gained

| Change, by itself | `shift` | `drift` | Kept |
|---|---|---|---|
| Old hosts and planner: neither of the next two | 21.2 | 14.4 | |
| Writes in mid-tick | 21.1 | 15.1 | Yes |
| That, and bulk after control | 24.3 | 15.3 | Yes |
| The front planner: neither; both | 21.4; 28.4, 19.9 | 14.9; 17.3 | |
| Planning at once when no stage is uncommitted | | 15.4 for 15.3; 14.9 for 17.3 | No |
| No least time between stages | 29.0 | | No |
| Replicas poll for 300 µs | | 15.3 for 15.3, at one core more | No |

I expected 1.5 to 2 ms on `shift` from the order alone, and these runs show no gain. With the front planner the `command` hop was 0.4 and 0.7 ms with the
new order, and 1.7 without, but planning and the commit vary by more. The order stays because it bounds what a command can wait for. It needs timing on a quiet machine.

Sending the command before the apply was not built. A stage comes sorted by spine, so it is split by binary search and applied within 16 KiB at a time. I estimate 70 µs for a `shift`.

[Held commands](paths/held-commands.patch) went. They gained no time in rehearsal, and no live run had shown them to pay.

## Cores

With an agent thread and an emulator thread in each host, the old plan left emulators and the forecaster free to land on the agents, the leader and the planner.

| 16 hosts | `shift` | `squeeze` | `drift` |
|---|---|---|---|
| Nothing kept to cores | 26.6, 45.3 | 27.2 | 18.9 |
| A pool for bulk and a pool for agents | 19.4 | 29.9 | 28.4 |
| **A pool for bulk, and a fixed core for each agent** | 18.4, 21.6, 26.1 | 17.7 | 16.5 |
| The same, ten minutes later | 20.2, 22.0 | 27.0, 27.0 | 14.7, 40.5 |

Each stage costs a message from every switch to every host. In three runs each on a machine that ran nothing else, `squeeze` took 25 to 34 with 16 hosts and 20.1 to 22.5 with 8,
and `shift` 19.1 to 20.5 and 20.7 to 21.3. Live clusters now have 8 hosts at 4,096 ToRs. Rehearsal keeps 16, which it spreads over threads.

| 8 hosts, `squeeze` | p99 | `meter` and `confirm` at p99 | Cores |
|---|---|---|---|
| Hosts' agents share cores with switches | 21.3 | 0.77 | 18.9 |
| **They have their own** | 20.9 | 0.47 | 19.6 |
| And poll for 300 µs | 22.1 | 0.64 | 22.1 |
| And replicas poll too | 21.5 | 1.23 | 22.6 |

Polling did better in three later pairs, but the machine was being starved then: `drift` took 44 without it and 21 with it. It costs 2.5 to 5 cores, and is off the main path.

## A wrong guess: page faults

A commit took 2.3 ms beside a sync of 0.7, and a run had 50,000 page faults a second. So I kept freed pages mapped, and touched 16 MiB of each replica's heap at its start. Faults
fell by 29%, but the leader had not been among the threads with the most. `shift` took 21.6 and 26.1 with it, and 18.4 without. It was dropped.

Not tried: a larger socket buffer between replicas. A stage of 35,000 changes fills the default 208 kB, and the rest then waits for a turn of each loop.

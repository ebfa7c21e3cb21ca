# Duplex links, and spines of several devices, in the switch agent

## The problem

0.6.0 drove one ideal device for each spine: 4,096 ports, with one-way circuits. Devices that move in milliseconds have 576 ports at most, and
most transceivers need light both ways. [cabling.md](cabling.md) has how a spine is described. This is about driving it.

## One agent for each spine

The alternative was an agent for each device, which is how the devices are sold. It was not built. At 4,096 ToRs a host would have 256 sessions and leases in place
of 16, a circuit would have two owners that must agree on its fibre, and the switch quorum would need a new rule. With one agent, none of those changed.

## Where the devices are joined

| Option | Verdict |
|---|---|
| A `SwitchDriver` that is made of drivers, under the existing view | The first plan, dropped on paper. A driver's contact is all or nothing, and it is never refused a move. The composite would have had to repeat the view's retries and its reconciling of contents for each device, and the mover would still have had to know of fibres, since only it knows who has released what |
| A `DeviceView` for each device, unchanged in its rules, and a `CabledView` that joins them | Built. A driver sees only its own ports, so the gNMI driver needed no change. Both views are a `SpineView`, and a spine of one device uses the `DeviceView` directly |
| One general view, with a route for each port even on one device | Not built. It adds a cache line for each port to the default fabric, whose moves are bound by cache misses |

The interface costs instructions on the default fabric. By callgrind on `switch_bench --benchmark_filter=1500`, with the bench's own work included:

| | Instructions |
|---|---|
| 0.6.0 | 4.72 G |
| As first written | 5.23 G |
| With the mover's small predicates inlined | 5.08 G |

## Duplex

Two rules in the mover do it all: a grant is held only while both directions are lit, and no mirror of a link moves until both of its grants have ended. The
views, the sessions, the ToR agent and the wire know nothing of it.

- **A stage needs no disconnects for the halves that it orphans.** The first plan had them. `spec/prepare.pml` was given a switch that left them out, which was
  expected to fail, and it held with the same 7,062 states. a→b displaces a→x and y→b, and b→a displaces b→y and x→a, which is all four.
- **"Confirmed" means by the devices.** Waiting until the far ToR has installed its own direction would cost a round trip, and protects nothing, as the light is there either way.
- **Half of a link is never confirmed.** The agent could have completed it. Then the log would not say what is lit.

## Fibres

The log holds only ToR-to-ToR circuits, so the agent picks the fibre. `spec/fibres.pml` shows each of its rules to be needed.

- A committed circuit takes a fibre from any circuit that is not committed and has been released. Waiting for that circuit's own port to give the fibre up would
  deadlock when two senders swap full bundles, and would make one silent ToR hold up a stranger.
- A circuit for which no fibre is left is reported, and the leader treats its sender's port as failed. So the planner needed no new input to recover.
- **Halves that cannot be traced.** The first plan was to remove them once the old leases had ended. But gNMI devices answer a new agent one by one, seconds after that,
  so it would have torn down every circuit on the first device to answer. They now stay until the far device has been read, or their port is wanted.
- **A spine names its lost devices only once it serves.** Before, every device is out of contact, and the planner would have removed the wiring that the agent is about to adopt.
- A status names a lost device once, and the leader works out its 512 ports.

## One command at a time

The mover used to hold a move back until its device was idle. A circuit across two devices would have waited for both to be idle at once, which with eight
of each may be never. The queue is now in each `DeviceView`. It also sends the next command as soon as the device has reported the last, and no longer always waits for the longest that a move may take.

## Figures

Rehearsed at 4,096 ToRs, on 1 s of `drift`.

| Fabric | p50 | p99 | Never met | Moves a need |
|---|---|---|---|---|
| Two stages of 576 ports, one-way, with a planner that knew nothing of bundles | 11.01 ms | 11.38 ms | 0 | 1.06 |
| The same, while 64 of its 256 devices had no power | 11.23 ms | 107 ms | 17 of 21,509 | |
| The same, from 50 ms after their return | 10.96 ms | 11.32 ms | 0 | |
| Two stages, duplex, two-way traffic | 10.92 ms | 11.28 ms | 0 | 1.06 |
| The same on devices that take one command of 40 to 65 ms at a time; needs of 200 ms or more | 102 ms | 131 ms | 0 | 1.50 |
| Two stages, duplex, two-way traffic, while 64 devices had no power | 17.4 ms | 161 ms | 102 of 12,286 | |
| The same, from 50 ms after their return | 10.93 ms | 11.27 ms | 0 | |

No run had a dark-link packet, or a circuit without a fibre. The duplex outage dropped 2.5 TB of 750 as `switch_down`. That is too high, as the audit drops the whole of an emulated frame
that spans the moment of the failure.

## Draining a device

| Option | Verdict |
|---|---|
| The command drains each ToR's port on the device | Rejected on paper. That is 512 requests, the limit of 4,096 drains would allow eight devices, and undraining a first device would undrain the second that has the same ToRs |
| A device is a part of its own, and `covers` asks the cabling | Built. It is stored as a part with neither spine nor ToR, which was invalid, so no stored format changed. Its JSON has a null `spine`, or an older program would take the whole spine for safe |

## In the fault simulation

Eight planted bugs are caught, each within 175 seeds. A ninth, in which a restarted agent removes the halves that it cannot trace, passed 1,200 seeds, and is not in the list.
It needs a device to go away just as its agent restarts, or the old agent has already recalled those circuits. `spec/fibres.pml` and `tests/switch/cabled_test.cpp` hold that rule.

With scarce fibres, 12 of 625 trials did not converge. Six that were traced had planning paused, under which a change takes another circuit's fibre only by force. The first guess was
that force named no circuit. It does, but it acts only once the change counts as blocked, which is later than the trial allows. So that trial's operator never pauses planning, and all 625 pass.

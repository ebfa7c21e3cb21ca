# Turning the mirror while the stage commits

## The problem

With hops and syncs of 1 ms, a move on `drift` took 19.5 ms at p50. Of the 9.5 above the dark time, 3.3 was the commit, and a move
that evicted then waited 2.1 more for a release. The switch was idle for all of it, although the leader already knew what it would ask.

## The design

The leader sends a *prepare* as it proposes a stage; [the manual](../docs/internals/architecture.md#preparing-a-move) has the rules. Three
choices keep it small.

**A prepare lists only circuits to connect, and belongs to no stage.** The switch keeps them as a second matching beside the committed
one. A port turns when the committed matching leaves both ends free, whenever that comes to be. So a port that an earlier, uncommitted
stage frees or takes needs no case of its own, and nobody has to predict an epoch's number.

**A prepare cannot raise the token.** It counts only under the token that commands have established. That makes it safe to accept from
a collector, which can then neither fence a leader nor take a circuit.

**It is undone after `stuck_after_ms`,** which already means "this step is overdue" and already grows with the network.

## What it gained

Rehearsed, 4,096 ToRs, 2 s, one seed, with one planner in the leader. Each cell is p50 / p99 in ms.

| Network | Prepares | `drift` | `squeeze` | `shift` |
|---|---|---|---|---|
| `far.toml` | Off | 19.5 / 21.9 | 20.7 / 26.6 | 22.6 / 23.8 |
| | **On** | 16.0 / 19.9 | 18.5 / 25.2 | 20.7 / 21.6 |
| | On, idle circuits released at once | 15.9 / 18.4 | 16.4 / 22.8 | 18.2 / 21.9 |
| | On, urgent reports straight to the leader | 14.8 / 17.8 | 15.5 / 21.3 | 18.6 / 19.7 |
| | On, and both | 14.8 / 17.5 | 15.3 / 21.2 | 16.5 / 19.7 |
| `128-machines.toml` | Off | 19.4 / 27.4 | 21.1 / 33.4 | 25.5 / 33.2 |
| | **On** | 17.4 / 25.6 | 19.5 / 32.1 | 24.4 / 32.0 |

The last three rows of `far.toml` are from a slightly later planner, which gave 15.9 / 19.8, 18.4 / 25.3 and 20.5 / 21.6 without them.

Live on one busy 32-core machine, at 512 ToRs, two pairs of runs of `drift` gave 12.2 / 17.2 and 12.0 / 15.8 with prepares, and 13.1 / 18.7 and
12.7 / 17.7 without. The controllers wrote 16% more often, and they and the switches used up to 0.12 of a core more.

A move onto free ports gains the whole commit. One that evicts gains only the release, and p99 is made of those. On `far.toml` it cannot
beat the time to its proposal plus 15 ms: a commit of 3, a command, the dark time and a confirmation.

## The rest of the path

| Option, on `drift` | Network | p50 / p99 | Kept |
|---|---|---|---|
| Every command leaves at once | 128 machines | 17.2 / 25.6 | No |
| **A command whose mirrors are turning waits for the next prepare** | | 17.2 / 26.1 | Yes |
| So does one that evicts, for up to 1.25 batches | | 17.2 / 25.4 | No |
| The same, and ToR hosts report every 500 µs in place of 1,271 | | 16.6 / 24.7 | The reports |
| And collectors pass them on twice as often | | 16.3 / 25.2 | No: it adds 6,000 packets a second at the leader |
| Those reports, with stages every 1,400 µs | | 16.5 / 24.1 | No |
| Those reports, with 12% more packets allowed | | 16.3 / 25.0 | No |
| Those reports, with no pacing | | 16.1 / 24.5 | No |
| `batch_us` of 250, 500 and 1,000 | Far | 15.7 / 19.1, 15.9 / 19.8, 16.3 / 19.0 | 500 |

With jitter, p99 moves by about 0.5 ms between settings that should not matter, so only p50 tells these apart. Holding commands gains no time:
pacing already merges them with prepares. It halves the leader's writes to a switch while no move evicts, and so spares the switch a wake-up.
Doubling the burst of writes that a switch may send to a host changed `squeeze` and `shift` by 0.2 ms at most.

Commands are [no longer held](order-of-a-turn.md).

These were not built.

| Idea | Why not |
|---|---|
| A ToR hands back an idle circuit's lease ahead of time | The release takes two hops from the prepare, and the command comes two hops and a sync after it. The release is already hidden |
| Followers acknowledge straight to the switches | Saves one hop of an evicting move. Each switch would have to know the membership and which replicas are trusted, and every follower would write to every switch |
| Several syncs in flight | Saves up to 0.5 ms on `far.toml`, whose sync is longer than a batch. The real machines' commit of 2.2 ms leaves no room for such a queue |
| Turning a released circuit's mirror before the commit | Saves the sync, and with the lease handed back the whole commit. But a failed commit would darken a committed circuit, against promise 4 |

The leader's own sync needed nothing: it already runs beside the followers'.

## What failed

**Giving a circuit back between two stages.** At first a released circuit was withheld only while some prepared circuit needed its port.
A later stage's prepare could replace that one before either had committed. The switch then confirmed the old circuit again, and took it
back 0.5 ms later. That was safe, so neither the model nor the fault simulation objected. A rehearsal with no faults showed four circuits
lit twice in one epoch. An eviction now lasts until its own timeout, whatever becomes of the prepare that asked for it.

**Holding every command that had time to spare.** When all replicas died just after a lone commit, no switch had been told of it. A command
now waits only while a later stage is under way.

**A circuit lit 9.4 ms after its stage.** A stage that only switches had reported bore the time of its command. It now bears the time at which its
first mirror began to turn.

## Checks

`spec/prepare.pml` came first. It holds in 15,000 states with two ports, and fails without any one of eleven safeguards. I expected a twelfth, that a
commit must clear the prepares in its way. Once evictions had their own timeout the model held without it, since a committed port ignores
prepares anyway.

The fault simulation had required a committed change behind every release request. It now also accepts a prepare in force from the leader, and
requires the circuit back afterwards. Eight planted bugs concern prepares.

# Urgent demand through two collectors

## The problem

Beyond about 33 hosts, every need passed the one collector to which its host was tied. A host left only after 30 ms of silence, or 75 if it had lately moved, so each shorter stall of that machine held up all of its hosts' needs.
[Copies of reports](two-paths.md) had lost once before, on 16 machines. Those went straight to the leader, which then had a connection for each host and read every row twice.

## Options

| Option | Outcome |
|---|---|
| Two collectors that each take every report | Not built. It doubles all of the collectors' load, and the leader's ages |
| The second collector sends changes, as the first does | It cannot. A change starts from the row that the leader has, and the first collector passes on periodic rows that the second never sees. Each mismatch would make the host stale until a whole update |
| The second route carries only the pairs that changed, and the leader lays them over its row | Not built. It would take about 12 bytes a change, but the leader would keep two versions of a row, and give the planner each change twice |
| **The second collector hands on whole rows, and keeps nothing** | Chosen. A row takes 20 bytes, and 5 more for each pair. The leader needed no change: it already skips a row by its number before it decodes it. A host can change its second collector at any moment |
| One route, but the best one | Not built. It would do as well where the same machines are always slow, but it catches no first stall, and hosts would crowd on the calm collectors with all their rows |

The first collector must now pass on every row that went both ways, news or not, so that its next change fits whichever copy the leader took.
Copies use only the first half of what a collector has saved of its share of the leader's packets. So under overload they stop, and the first route is as it was, but for half of its allowance for a burst.

A host keeps three spares connected, and calls all of them at once: every 200 ms while it sends copies, and otherwise every second. They are ranked as gateways are, by how far each answer trails the first.
At first a host called all three from its start, and a crowded cluster then took 13 to 18 s to become ready, in place of 11. Each call now adds one spare, and calls are 16 round trips apart on a slow network.
With one fixed spare and a quarter of the collectors slow, one host in sixteen would have two slow routes. A host whose own collector fails moves to the best spare too.

**A copy keeps no host fresh.** An urgent report has no word on the host's drains, so a spare that vouched for it would date its last such word, up to a second old, as new.
Freshness by a second route comes from the move: the leader takes a host's age from any collector.

## Reports on change

A host used to keep a report back only if it had no traffic at all. It now applies the collector's own test of what is news to the rows that it last sent, and otherwise reports every 30 ms.
Nobody has to ask for exact rates, as I had thought: the keep-alive carries whole rows, so a drain is judged by rates that are at most 20 ms older than before.
A host whose queues change still reports in every period, since trials judge by those. So this saves most for real boxes and `--control-only`, and little with emulated traffic.

A host that had moved used to report in every period for 5 s, so that its longer patience would not leave it stale. Each hiccup of a busy machine so tripled a collector's load. The patience now counts from the last report that was answered.

The watermark stays unbuilt, [for the same reasons](cost-of-idle-boxes.md#ages).

## Bare acknowledgements

An idle collector received twice as many packets as reports. The others were the hosts' acknowledgements of its answers. Linux delays an acknowledgement for less than the connection's least resend timer, which was 8 ms, so none could wait the 30 ms for the next report.

| Option | Packets a second into a collector of 92 idle hosts, by count | Cost |
|---|---|---|
| As it was | 6,650 | |
| Answer every other report | 5,100 | A dead collector is left after 80 ms, in place of 50 |
| Report every 45 ms | 4,500 | One late report makes the host stale |
| **A resend timer of 8 ms more than the gap between reports** | 4,100, with the spares' calls | A lost packet waits for the next report to show the gap. An urgent one has its copy |

## Measured

These are rehearsals, since the machine was too busy for live timings. They had 198 ToRs on 66 hosts, 8 collectors, hops of 300 µs and no jitter, with the periods of `cluster init`, and played 3 s of `drift`.
Two collectors were paused and woken in turn, for 5 to 60 ms each time. Needs count from the first second, and every one was met. A cell lists three seeds, in ms.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| Calm, before; one seed | 13.4 | 15.5 | 17.2 |
| Calm, now; one seed | 13.4 | 15.4 | 16.4 |
| Stalls, before | 13.5, 13.5, 13.5 | 57.5, 56.3, 55.7 | 68.7, 68.3, 68.1 |
| Stalls, now | 13.4, 13.5, 13.4 | 15.4, 15.5, 15.4 | 16.6, 22.3, 17.8 |

The cost at full size was rehearsed with 4,096 ToRs on 72 hosts and 6 collectors, on the network of [docs/scale.md](../docs/internals/measurements.md#rehearsing-many-machines), with no stall. Each cell is one run, as p50 / p99 in ms.
That model draws each packet's delay afresh, and [flatters copies](two-paths.md#it-is-not). So these show only that the extra bytes do no harm.

| | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| Before | 22.3 / 47 | 26.5 / 63 | 27.5 / 45 |
| Now | 21.4 / 50 | 25.7 / 49 | 27.7 / 43 |

The idle collector was counted live, on a busy machine, in a layout for 4,096 boxes with its 92 hosts and all 45 collectors running. In six spans of 2 s it received 5,311, 3,925, 4,030, 3,975, 4,231 and 3,505 packets a second, and sent 3,840 to 4,340.
That is 16% of its budget each way at the median. With every box on, 276 more hosts would call it once a second, which I put at 2 to 3% more. While no core was idle, hosts' answers came late, and it received 6,000 to 6,500.

## On 165 machines

A slow collector no longer showed in the needs' times. But a collector took 21,000 to 23,000 packets a second at its peak, and the report's two hops took 5 to 6 ms, about twice the wire's.
I had spaced a host's urgent reports as if each were one packet, and trusted the budget's gauge to slow them. That acts only at 90% of the budget, and round trips on those machines rise well before.
The gap now counts both copies, which there makes it 1.3 ms in place of 0.66. In one rehearsal each, p50 / p99 went from 21.8 / 53 to 21.7 / 38 ms for `drift`, and from 26.1 / 51 to 26.0 / 48 for `squeeze`. So the longer wait costs nothing that shows.
Rehearsal has no tunnel to fill, and the gain on real machines has not been measured.

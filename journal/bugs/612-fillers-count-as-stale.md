# 612. A filler can count as a stale circuit

Open. With half of the reports lost, the manual's example had 1 stale circuit by default, where it had always had none. It has 68 when the leader trusts old reports.

| `overload`, 64 ToRs | `circuits_stale`, by seed |
|---|---|
| 0.6.0 | 0 on nine seeds |
| With relays | 1, 0, 0, 2, 11, 4, 0, 2, 3 |
| Without relays, on the six seeds that had some | 0 |
| With relays, and no reports lost | 0 |

The first guess was that demand sent as changes had left the leader an old row. But turning relays off cures it, and most such circuits of the worst seed led to one ToR, from senders of which several had never sent to it.
So they are taken to be fillers, whose peers are drawn at random. The scorer sees only the trace and the circuits. It calls one stale if it was hardly used, and its pair's last need ended over 100 ms before.

A model that reviewed this confirmed it: with relays on, `fill_from_percent = 85` gives none, and 0 gives 2,089 of 17,203 with no report lost.

A fix needs each circuit's cause in the record. Until then the old assertion is an expected failure, and is kept without relays on three seeds.

# 612. A filler could count as a stale circuit

With half of the reports lost, the manual's example had 1 stale circuit by default, where it had always had none. It has 68 when the leader trusts old reports.

| `overload`, 64 ToRs | `circuits_stale`, by seed |
|---|---|
| 0.6.0 | 0 on nine seeds |
| With relays | 1, 0, 0, 2, 11, 4, 0, 2, 3 |
| Without relays, on the six seeds that had some | 0 |
| With relays, and no reports lost | 0 |

The first guess was that demand sent as changes had left the leader an old row. But turning relays off cures it, and most such circuits of the worst seed led to one ToR, from senders of which several had never sent to it.
So they are taken to be fillers, whose peers are drawn at random. The scorer sees only the trace and the circuits. It calls one stale if it was hardly used, and its pair's last need ended over 100 ms before.

A model that reviewed this confirmed it: with relays on, `fill_from_percent = 85` gives none, and 0 gives 2,089 of 17,203 with no report lost.

## The fix

The planner lists the circuits of each stage that meet no reported need, the leader passes that list to the recorder, and the scorer leaves them out. That also covers wrong guesses, light pairs and the idle half of a duplex link.

| Rejected, on paper | Why |
|---|---|
| Fillers avoid pairs that lately had a need | In a small fabric that is every pair |
| The leader looks each circuit up in its rows | A cache miss for each change, in the loop that a burst waits for |
| A column in `circuits.csv` | Programs read that file by position |

So `heliostat score` and a replayed schedule do not know the causes. Where ToRs relay, they give 0 if no circuit looks stale, and null if some do.
A stage whose leader died before it reported has no list, so its fillers can still count.

**Tests.** `test_by_default_no_circuit_counts_as_stale`, and `test_no_need_is_served_from_a_stale_report` with every port lit.

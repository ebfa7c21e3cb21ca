# 3299. Drops outlasted a sender's stall

**Mostly fixed, and still open** where the circuits of two senders lead to the same ToRs.

**Found by** a model that checked a record of clients' requests.

**How it showed.** Two ToRs send 260 Gb/s to all. After one's host had stalled for 1.2 s, 21 of 522 Gb/s dropped for good, on the same circuits.
No stall in a rehearsal showed it, in 30 tries. What matters is the backlog: 40 ms of overload on the same wiring leaves the same 20.9 Gb/s.

**Cause.** Once spread traffic has a backlog, the link model keeps a queue for each receiver. A queue that asks for more than its receiver's rotors have free is given a circuit for its last hop, if one with room leads there.
The sender's own idle circuit counted as one, though it has no relay at its other end. The queue was then given no way at all. So it kept its backlog, and went on asking for as much.

**Fix.** Only a circuit with a possible relay counts, at either end of a way. That also leaves out the circuits of drained ToRs.

I drew 68 fabrics of 8 to 16 ToRs, each with up to three senders to all. In 17, a 40 ms overload left drops where there had been none, of 2 to 44 Gb/s. Now it does in one.

**Cost.** Overloaded spread traffic gets other relays. Of those fabrics that drop with no such event, most drop less or the same. Two drop more: 89 Gb/s for 66, and 262 for 253.

**Still open.** That one fabric has 8 ToRs, and its two senders have circuits to three of the same ToRs. It now drops 63 of 590 Gb/s, where it dropped 14.
The choice of a last hop still goes by what a queue asks for, which with a backlog is a whole link. By reading, the last hop is then the other sender's circuit, which is reached only over that sender's crowded rotors.
Judging by a quarter of a link ended those drops. It was not kept, as it is a tuned margin, and would change the relays of every overloaded pair. A proper fix would judge by what the queue lacks without its backlog.

This is not the cause of [3115](3115-drops-outlast-a-failed-trial.md), whose traffic is between named pairs and whose test still fails. Whether it explains the 6% of bug 3220 is not known.

**Tests.** `test_drops_end_with_a_backlog_of_spread_traffic` failed first. `test_drops_end_with_a_backlog_of_senders_whose_circuits_meet` is expected to fail.

# 409. A rehearsal dropped a little traffic between neighbours that have two direct slots

**Found by** a model that swept random drains for [174](174-drain-overfills-shared-routes.md).

**How it showed.** With 200 ToRs and two rotors, 101 Gb/s from ToR 91 to 92 lost 0.12 Gb/s without a circuit. The same to ToR 93 lost nothing, and nor did 91 to 92 with 128 ToRs, where every link is solved by itself.

**Cause.** Generated rotors give their spare slots to the ToRs just after the sender. The model of means took each such wide link for a first hop to a relay with a narrow link onward, even the one that leads to the receiver itself.

**The first fix** counted the pair's own link in one of the receiver's sums. That also hid real drops ([bug 424](424-rehearsal-understates-neighbours-drops.md)), and was undone.

**What 424 really was.** Its two neighbours drop 18.3 MB as packets, and the old model's 19.0 was two errors that cancelled. With every link's mean load worked out exactly, they drop 6.6. The solver of
single links agrees: at 126 ToRs it gives 7.9 MB, against 22.2 for packets. A count of the packets at each relay showed the rest. A source keeps back what its own slot will carry. When another source's transit arrives
for that slot, it hands as much to the relays of that moment, and just after its own slot it sends them nothing. Slots repeat, so the same dozen relays get a quarter more in every cycle, and overflow.

**Fix.** Three changes, each added to the one before. The inputs are 120 random receivers of 1 to 8 senders, half of them neighbours, on 129 to 256 ToRs at 45 to 108% of the rotors, and the five cases of the two bugs.
A run is *off* if its drops miss the packets' by over 10% and 0.05% of the bytes.

| | Drops invented | All drops hidden | Off | Mean error, of the bytes | 424's case |
|---|---|---|---|---|---|
| Sums of squares for each receiver, as if sources were independent | 2 | 16 | 30 | 0.19% | 19.0 MB |
| `WideLinks` keeps each receiver's sources, and sweeps round the relays. Links that are overloaded by more fill their queues sooner | 0 | 7 | 20 | 0.14% | 6.6 MB |
| Bursts and pauses of the eight heaviest sources, as a spread about each mean | 0 | 6 | 8 | 0.087% | 18.0 MB |
| The same where slots divide evenly, below 500 ToRs | 0 | 4 | 10 | 0.081% | 18.0 MB |

The two parts of the second row were not measured apart. On 200 inputs that nothing was tuned on, hidden drops went from 28 runs to 5, runs that are off from 50 to 21, and the mean error from 0.22 to 0.06%.
Two of those invented under 10 kB, from the chance that a burst meets a wide link. An overload of less than half a link is now none.

Giving packets a fairer spray would also have made the engines agree. But the bursts follow from a forwarding rule that a real ToR would have, so the packets are right.

**Left.** Up to 128 ToRs the model still leaves those bursts out, and drops too little beside a nearly full receiver. Above 500, fabrics in which under 0.2% of the links are wide keep no lists, so the default pays nothing.

**Tests.** `HotReceiver.AmongItsNeighboursDropsWhatPacketsDo`, and `test_a_drain_drops_nothing_for_good[a receiver with two direct slots]`.

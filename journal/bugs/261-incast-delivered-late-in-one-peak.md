# 261. Above 128 ToRs, an overloaded ToR got nothing for 160 ms, and then four times what its links carry

**Found by** a model that tested rehearsal.

**How it showed.** In `fanin` on 512 ToRs, the receiver's rotors delivered nothing until 160 ms, and 27,950 Gb/s at 200 ms, on links of 6,400. The total was about right.

**Cause.** In a large fabric the link model tells a receiver how much its relays dropped. That news comes before the frames, and had no date. The receiver took it from
whichever frames came next, so the first frames paid for later ones, which then passed whole.

**Fix.** A loss names its frame period, and is taken only from the rotor frames of that period. The receiver's books then judge what is left. Static frames no longer pay for
rotors' losses. The run now has a level 4,440 Gb/s.

Telling a share to drop, and not bytes, was rejected on paper: where 87% is lost, an error of 1% in what the share is of makes one of 7% in what is delivered.

**Cost.** A `RelayLoss` has a time, on the wire only.

**Test.** `LargeIncast.IsDeliveredEvenlyFromItsStart`. The seeded test of physical limits had only looked at totals. It now checks every 100 ms, and `WideSeeds` has 100 to 328 ToRs,
up to 90 peers and up to ten times the capacity. Seven of its first 100 seeds failed before the fix, and none of 1,500 after it.

That check found [bug 313](313-overload-starts-above-servers-rate.md).

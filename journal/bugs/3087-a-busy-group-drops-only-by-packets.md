# 3087. A group that sends all to all over rotors drops only by packets (open)

**Found by** a model that tested the rehearsal commands. It is a small case of bug 116.

**How it shows.** There are 16 rotors and no other spines. A third of the ToRs send each other steady rows.

| ToRs, group | Gb/s a ToR | The rate model drops | Packets drop |
|---|---|---|---|
| 32, 10 | 900 | 0 | 0 |
| 32, 10 | 1,200 | 0 | 5.2% |
| 64, 20 | 1,200 | 0 | 7.5 to 8.2% |
| 128, 41, with 15 rotors | 1,200 | 0 | 14.2% |

**Cause.** Not traced. In the mean the load fits: at 64 ToRs, each idle relay's link to a member is 76% full. The share is the same over 4 ms and 20, so it is no effect of the start.
A guess is that a source sends each relay the queue that is longest at that slot, which is the same in every cycle. Some second hops would then be overfull for good, where the model spreads each queue over all relays.

The tester guessed that packets go to busy members. Barring those as relays changed no figure.

**Fix.** None was tried.

**Test.** `tests/e2e/test_rotor_groups.py`, a strict expected failure.

# 3113. The fast engine called a drain done too early

**Found by** the comparison of the engines, once removals were tried first. Both remove a spine's duplex links at 472 ms. The drain was done at 555 ms in the full engine, and at 485 in the fast one.

**Causes.**

1. The fast engine counted no quiet time after a trial. But a circuit can go before its trial is over, as when its pair has got another. Counting from the start of the last rest gave 505 ms.
2. A real host finds a part quiet only at a sweep of its links, every 31 ms, and the last host's sweep decides. The fast engine had a fixed allowance for that. It now waits for those sweeps.
3. Frames wait at both ends of a circuit, so the last arrive about two frame periods after it rests. And no frame counts as a use of a device, which the fast engine had assumed.

| Ten kinds of part, each with seven loads, times or settings | Fast less full, ms |
|---|---|
| Before | -60 to +20 |
| With the sweeps alone | -30 to +50 |
| Now | -30 to +30 |

**Wrong guesses.** The fast engine first counted from the removal, and was 200 ms late. Then the gap was put down to traffic that crossed a resting circuit for a heartbeat. The full engine's time series shows none.

**Cost.** None.

**Test.** The duplex case of `test_a_part_is_drained_and_comes_back`, which had been an expected failure.

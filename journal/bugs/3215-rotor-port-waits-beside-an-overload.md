# 3215. Beside an overload, the harmless drain of a rotor port waits for ever (open)

**Found by** a model that tested the fix of [3118](3118-trials-miss-added-drops.md), which caused it. Before that fix the drain ended after one trial, in 5.9 s.

**How it shows.** On 8 ToRs, one pair sends 1,549 Gb/s, and 1,242 Gb/s drop in all. The drain of an idle ToR's rotor port waits as long as the traffic lasts. Forced, it adds under 1 Gb/s to the drops.
It showed in 2 of 500 random drains, of which about three fifths were beside an overload.

**Cause** (by reading, not traced). `ReroutingDrains::judge` tries such a drain only if the estimate rises by under a thirty-second of one link. For an overloaded pair the estimate seems to err by more, so there is never a trial.

**Why it stays.** No fix was tried. The wider allowance let a drain add 196 Gb/s to the drops. This wait loses no traffic, and `--force` ends it.

**Cost.** None, as it is open.

**Test.** `test_a_rotor_ports_drain_that_adds_no_drops_ends_beside_an_overload` in `tests/e2e/test_trials.py` is expected to fail.

# 3104. An outage freed a drain that trials held

**Found by** a model that tested the [trials](../try-before-removing.md). A host or switch restarted while a harmful drain was held, and 1.2 Gb/s then dropped for good, as before there were trials.

**Causes.** A broken circuit went untried. And the outage's drops were taken for usual, and hid the trial's own.

**Fix.** A broken circuit waits ([3140](3140-outage-frees-a-relaying-circuit.md)). Whenever an outage begins or ends, the usual drops are forgotten, and none becomes usual for as long as a restart may take.
Once the fabric has been seen clean, drops become usual only over spans of four seconds.

**Cost.** On a fabric that drops anyway, a removal waits until three seconds after the last fault. Beside a port that flaps, it then needs `--force`.

**What failed.** Forgetting the usual drops after one clean window cured no case.

**Left over.** The drops of a longer outage do become usual, and can hide an eighth more: [3118](3118-trials-miss-added-drops.md).

**Test.** `test_an_outage_frees_no_harmful_drain`. Its last case failed before, and an earlier form of the others.

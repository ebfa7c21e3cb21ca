# 4862. A host that was catching up never slept

**Found by** fault seed 2085, in CI, half an hour after the fix of [4922](4922-held-steps-burst-into-a-stopped-switch.md). Its author had run 150 seeds. No release had it.

**How it showed.** The simulator stopped a process that asked to be woken at one instant for ever. A live host would have spun for up to a lease.

**Cause.** While held steps catch up, only those that end before the moment of catching up are released. For a step that ends later, the next wake-up was given as long ago.

**Fix.** It is that moment.

**Test.** `test_a_host_that_is_catching_up_sleeps_until_its_next_step` runs the seed, which failed first.

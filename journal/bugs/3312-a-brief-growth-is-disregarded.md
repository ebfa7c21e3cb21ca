# 3312. A trial passes in the pause after a short burst (open)

**Found by** a model that tested the fix of [3270](3270-a-trial-passed-in-a-filled-pause.md). It is older than that fix, and of the kind of [3116](3116-some-changes-still-drop.md).

**How it shows.** Three ToRs send bursts of 150 and 1,500 ms. A drain that is asked for just before the short one is done after 315 ms, and each long burst then drops 20 Gb/s. That was 17 of 300 rehearsed patterns, and none of 7 live tries.

**Cause.** By reading: a trial disregards queues that grew for less than its window, as every removal makes them grow for a moment.

**Tried.** [A stricter rule](../when-a-trial-counts.md#queues-that-have-grown) mends the test. But a harmless drain of the default fabric under `bursts` then takes 5.3 s, where `test_a_harmless_drain_ends_under_bursts` allows 2. That test was not loosened, so the rule was not kept.
The trials of ToRs and of static and rotor parts share the present rule, and so by reading this bug.

**Cost.** None, as it is open.

**Test.** The last case of `test_no_trial_forgets_that_the_queues_grew` is expected to fail.

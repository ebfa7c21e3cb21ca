# 3169. Another rotor's long outage freed a drain whose trial had failed

**Found by** a model that tested the fixes of bugs 3125 and 3136.

**How it showed.** While a rotor's drain waited, another rotor was off for 6 s. The drain was then done, and 32% dropped for good on a fabric with no fault left.

**Cause.** The outage's drops became usual, so the drain was tried again. It added nothing to them, and an outage stopped a trial's clock only for as long as a restart takes.

**Fix.** Beside an outage that began during the wait, no time counts while the fabric drops anyway.

**Cost.** Such a drain ends only after the repair, or with `--force`.

**Test.** `test_no_outage_of_another_rotor_frees_a_drain`, seen to fail first.

# 563. A look for full links held up every need for 9 ms

**Found by** comparing recursive halving with 0.3.0: both lit the same 43,008 circuits, but this build dropped 2.6% against 1.5%.

**How it showed.** On 128 ToRs, one step's circuits lit after 20 ms, and all others after 12. The time was in the `queue` hop.

**Cause.** The first guess was a lost wake-up, since the stage came just as the next reports did. But `LinkWatch` made up to 17 estimates of the rotors' loads in one step, and a step cannot be cut short.
It had always done so. An unrelated change moved its phase onto the burst.

**Fix.** A step makes one estimate, which takes about 0.5 ms there, and new needs go in between.

**Test.** `test_every_step_of_recursive_halving_has_its_circuits_after_one_dark_time`.

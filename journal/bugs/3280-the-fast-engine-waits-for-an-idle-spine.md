# 3280. The fast engine waits for an idle spine to be quiet

**Open. Found by** the model that fixed bug 3271, with that fix's test.

**How it showed.** A drain waited for an idle job to move, while another pair sent on other spines. It was done at 1,575 ms in the full engine, and 1,835 ms in the fast one. Both made the same moves and dropped the same bytes.
If the job sends, they give 1,825 and 1,835 ms.

A model that tested the fix of bug 3271 found two more cases, whose causes were not traced:

- An unforced drain of a rotor waited for 720 Gb/s to end. It was done at 6,665 ms in the full engine, and 7,095 ms in the fast one, as before that fix. This looks like the cause below, but is more than `quiet_after_ms` late.
- A forced drain beside a job with `ttl_ms = 300` was done at 1,515 ms in the full engine, and 1,225 ms in the fast one. Without the jobs they give 1,505 and 1,515 ms. In one of 120 random faults files, this changed a reservation's outcome from `done` to `replaced`.

**Cause.** The fast engine has no frames to show that a part was used. `DrainOrders::send` takes a part whose drain has waited as used until then if any ToR has traffic, so the drain is done up to `quiet_after_ms` late.

**Fix.** None yet. The rates of the spine's own pairs would not do, as relayed and spread traffic also cross its circuits. The hosts would have to tell the leader's model which spines carried bytes.

**Test.** The case `idle job` of `test_a_forced_drain_drops_traffic_in_both_engines` in `tests/e2e/test_fast_engine.py` is a strict expected failure.

**Cost.** None, as it is open.

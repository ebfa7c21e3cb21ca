# 3271. The fast engine ignored `force` on a drain

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** A forced drain under 720 Gb/s was done at 1,795 ms with 3% dropped in the full engine. The fast one waited for the traffic to end, and dropped 0.1%.

**Cause.** The fast engine has its own small version of the leader's request handler. It stored `force`, and never told the executor or the keeper of reservations.

**Fix.** It tells both of the forced drains that are open, in each turn. Reading the two handlers side by side showed three more calls that it lacked, which it now makes: a request waits for a job's swap and for a search for spines, the keeper hears of steps in flight, and steps wait for a job that takes their ports. No case of those three was seen, and they have no test of their own.

**Cost.** A long search for spines takes virtual time, as in the full engine.

**Test.** `test_a_forced_drain_drops_traffic_in_both_engines` in `tests/e2e/test_fast_engine.py`.

# 3184. On a starved core, `cluster wait` outlasted its timeout many times over

**Found by** a model that tested the operator's tools, once. It was repeated by letting the command run for 10 ms in every half second.

**Cause.** The fix of [bug 30](030-starved-machines.md) leaves a client's hold-ups out of its deadlines. A starved client then counted 10 ms a turn, and nothing while its dialling thread lagged too. `cluster restart` waits by the same clock.

**Fix.** A quarter of each hold-up counts, up to half a second. A client that gets a turn every two seconds so gives up within four times its timeout, and one long pause still costs it almost nothing.

**Cost.** A starved client listens for less of its own time before it gives up.

**Test.** `test_a_wait_that_hardly_runs_still_times_out` in `tests/e2e/test_held_up_clients.py`, seen to fail first.

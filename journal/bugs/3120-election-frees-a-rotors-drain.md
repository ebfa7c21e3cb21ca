# 3120. An election in a rotor's brief outage freed its waiting drain

**Found by** a model that tested drains on real processes. The drain was done, and 4% dropped for good once the rotor was back.

**Cause.** A part that is dead when the planner first hears of its drain goes at once. A new planner took the start of its own life for the time of the request.

**Fix.** An inherited drain gets no such pass, as is so for circuits.

**Cost.** If the leader changes just as a dead part is drained, or the rollout is by whole spines, the drain is judged like any other. Under overload it then needs `--force`.

**Test.** The first case of `test_a_drain_that_must_wait_goes_on_waiting`, which failed before.

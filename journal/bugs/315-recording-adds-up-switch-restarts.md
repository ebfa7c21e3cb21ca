# 315. A recording counted switches that restarted in turn as down together

**Found by** a model that ran `test_a_rolling_restart_under_load_keeps_the_promises` on a very busy machine. It failed once in eight runs.

**How it showed.** `replay --out` said "promise 3 was broken: 240 pairs of ToRs had no static or rotor path". Stopping the replay with SIGSTOP while `cluster restart`
takes the six static and rotor switches in turn gives the same words, though no two were ever down together.

**Cause.** The recorder took a switch to be down from the loss of its own connection until the next answer. That lasts as long as the recorder is slow, and not as long as the switch is away.

**Fix.** A switch that the recorder has lost is down only while most hosts say that they cannot use it, as a silent one already was. Each host's list is of one instant.
A fault that the run injects itself still counts at once.

**Cost.** An outage that begins and ends between two polls of the hosts, 20 ms apart in a small cluster, is not counted.

**Not shown.** That this caused the first failure, which would need the recorder to lag by 0.7 s. Its log also shows bug 316, which fits too.
A host that the recorder has lost still counts as down until it answers.

**Test.** `tests/e2e/test_recorded_outages.py`, which also checks that switches that do die together are reported.

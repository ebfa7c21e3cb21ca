# 3277. The example failed a job on a 429

**Found by** a model that tested the clients.

**How it showed.** Of 60 runs of `reserve_job.py` that began together with one token, 47 exited with "too many requests; slow down", though all fitted.

**Cause.** It repeated a request only for the outcomes `committed` and `unknown`, and a 429 has no outcome. That is the mistake of [2215](2215-the-example-lost-its-reservation.md) with another status.
The read and the release at a step's end were not repeated either, so the reservation stayed until it ran out.

**Fix.** The one function that every request passes through asks again, for up to 30 s, while no leader has answered and some replica says 429. A repeat keeps its request id.
Giving the last two requests a wait of their own would also have held up each step's exit during an outage.

**Cost.** While a token is over its limit, a step can start or exit up to 30 s later for each of its requests, and holds up the other steps of its job.

**Test.** `test_the_example_repeats_whichever_request_is_told_to_slow_down` refuses each of the four requests in turn. The last three cases were seen to fail first. The finder's case was rerun.

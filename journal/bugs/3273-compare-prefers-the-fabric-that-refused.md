# 3273. `compare` named best the candidate that turned a request down

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** A fabric with one rotor could not drain it, so it kept its capacity and won, with exit 0. A reservation that fitted only the larger fabric did the same.

**Cause.** Only a request that was still waiting failed a candidate.

**Fix.** A drain or reservation whose outcome is `invalid` or `refused` fails it too. The rule reads the outcomes and not the warnings, so it holds for stored results. One that was `replaced` still passes.

**Cost.** `compare` exits 1 if a faults file has a request that some candidate turns down, even on purpose.

**Test.** `test_a_fabric_that_turns_a_request_down_fails` and `test_a_drain_that_the_same_file_undoes_passes` in `tests/e2e/test_true_verdicts.py`.

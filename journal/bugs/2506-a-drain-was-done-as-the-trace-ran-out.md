# 2506. A drain with no room was done because the trace ran out

**Found by** a model that tested rehearsals.

**How it showed.** It was `done` 305 ms after the end of any trace, with no warning, and `compare` passed. Beside any fault, so did a step that was held for under a second.

**Cause.** Nothing asked when a drain or a reservation had ended. For steps, [234](234-held-step-passed.md) allowed a second for an election.

**Fix.** Both engines hand each request's times to one place. One that began before the traffic ended, and ended after it or never, is named in a warning that fails `compare`.
It must also have taken 140 ms longer than it does with room, or every drain in a short trace would fail. The second for an election now excuses only the warning that a step was late.

**Cost.** Such comparisons now fail, also if an election is what kept a step waiting as the traffic ended.

**Test.** `test_a_drain_that_outwaits_the_traffic_fails`, and `test_a_fault_does_not_excuse_a_step_that_outwaits_the_traffic`.

# 2513. The fast engine warned that a drained fabric had not drained

**Found by** a model that tested rehearsals.

**How it showed.** With mirrors of 200 ms, a single flow of about 60 GB drew the warning, with every byte delivered.

**Cause.** The engine asked again after the moves under way had had their time, and a circuit that had just come up counted as work.

**Fix.** It goes by whether the fabric was drained when the traffic ended.

**Cost.** None.

**Test.** `test_a_circuit_that_comes_up_after_the_last_byte_draws_no_warning`.

# 3106. `--from` dropped a step that put a displaced circuit back

**Found by** a model that tested the fixes of bugs 2512 and 3066.

**How it showed.** A staged schedule took a recorded circuit's receive port, and later put the circuit back. That step was never played.

**Cause.** Those fixes leave out changes that restate the recording. They took a circuit for unmoved until a change named its sender.

**Fix.** A `Wiring` follows the steps, so whatever displaces a circuit counts.

**Cost.** None.

**Test.** `test_a_schedule_puts_back_a_recorded_circuit_that_it_displaced` in `tests/e2e/test_recorded_requests.py`, seen to fail first.

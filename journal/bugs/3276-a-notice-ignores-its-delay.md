# 3276. A notices file ignored `delay_us`

**Found by** a model that tested the clients and the rehearsal commands.

**How it showed.** One file was both trace and notices. Its traffic began after the delay and its notices did not, so six of six were wrong.

**Cause.** The fix of bug 2610 changed only the reader of traces. That of notices had its own list of columns.

**Fix.** Both open a file with the same columns, and add the delay by the same code. `notices send` and the HTTP request share it.

**Cost.** A notices file with `job` whose `delay_us` meant something else must rename that column.

**Test.** `test_a_notice_starts_after_its_delay_as_its_traffic_does` in `tests/e2e/test_fast_engine.py`.

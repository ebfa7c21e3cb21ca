# 268. `src_server` and `dst_server` were ignored without `servers_per_tor`

**Found by** a model that tested the rehearsal commands.

**How it showed.** A flow finished 44 times too soon, at its whole rack's rate.

**Cause.** The parser returned before it looked at them.

**Fix.** Such a flow is refused, with its line.

**Cost.** A trace that has these columns for another purpose must rename them.

**Test.** `test_a_flow_that_names_servers_must_say_how_many_there_are` in `tests/e2e/test_true_verdicts.py`.

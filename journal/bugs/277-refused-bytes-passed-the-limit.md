# 277. `compare --max-dropped 0` passed a run that refused its traffic

**Found by** a model that tested the rehearsal commands, as a lead.

**How it showed.** With a sender's host dead, 91% of a trace was refused, and `compare` exited 0.

**Cause.** The limit counted drops only. The ranking already counted both.

**Fix.** Refused bytes count against the limit.

**Cost.** Such a comparison now fails.

**Test.** `test_refused_bytes_count_against_the_limit_on_drops` in `tests/e2e/test_true_verdicts.py`.

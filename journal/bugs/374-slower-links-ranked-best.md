# 374. `compare` ranked slower links ahead of faster ones

**Found by** a model that tested rehearsals and reports, and repeated by another.

**How it showed.** On two of six seeds of `drift` at 16 ToRs, links of 100 Gb/s were called best over links of 400, by a missed share of 3.8% against 4.7% on one of them.

**Cause.** A need begins at half a link. The faster fabric has fewer needs, of other lengths, so the two shares are of different traffic.

**Fix.** A fabric with slower links wins on no measure of needs. It can still win on drops, completion or queueing. Summaries have `setup.link_gbps` for this.

**Cost.** Such candidates now tie. `report` ranks results that lack the field as before.

**Test.** `test_slower_links_do_not_win_by_having_other_needs` in `tests/e2e/test_true_verdicts.py`.

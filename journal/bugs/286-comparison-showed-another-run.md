# 286. `report` showed another run's figures under a candidate's name

**Found by** a model that tested the rehearsal commands, as a lead.

**How it showed.** After `rehearse --out c/1`, `report c` gave the new figures the old name and verdict on limits.

**Cause.** It took names from `comparison.json`, and figures from the candidates' folders.

**Fix.** It refuses a folder whose summary is not the one that was compared.

**Cost.** None.

**Test.** `test_a_comparison_whose_results_were_replaced_is_refused` in `tests/e2e/test_true_verdicts.py`.

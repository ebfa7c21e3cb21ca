# 2611. AICB's published pipelines were refused

**Found by** a model that tested imports and reports.

**How it showed.** The import said that a call waits for a stage that never answers.

**Cause.** A stage lists its receive of a gradient before the send that the gradient may answer. The import blocked at the receive.

**Fix.** A send to the next stage goes ahead of a receive from it in the row just above. Letting every receive wait until the next collective would be simpler, but then a stage would answer an activation before it had come.

Of AICB's 30 published workloads and logs, 29 now import. The other promises 839 layers and has 33, which the error says. The 26 that imported before give the same bytes.

**Cost.** None.

**Test.** `test_a_receive_of_a_gradient_does_not_hold_up_the_send_beside_it` in `tests/e2e/test_job_imports.py`.

# 255. `explain` printed its answer twice

**Found by** a model that tested the system, as a lead. A model that fixed bugs repeated it on real processes. Another tester reported it as 250.

**How it showed.** The second copy came as a note.

**Cause.** The command passed the reply's text to the function that prints an outcome, which adds that text as a note. No other command does so.

**Fix.** It prints the text itself.

**Cost.** None.

**Test.** `test_explain_says_it_once` in `tests/e2e/test_cluster_commands.py`.

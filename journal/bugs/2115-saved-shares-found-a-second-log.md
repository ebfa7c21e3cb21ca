# 2115. Saved shares founded a second log

**Found by** a model that tested the core.

**How it showed.** Machines with no data, and with shares saved before the first start, founded an empty log. It was healthy, and a revoked operator worked.

**Cause.** Nothing on those machines differed from a first start, except the date.

**Fix.** The mark of a new cluster suffices for an hour. After that a replica needs the leave that `cluster wait` gives from the original folder, once. The age comes from the authority's certificate, since a copy may reset a file's date.

Within that hour, a replica with an empty disk also spends the mark if its machine's memory shows that it has had a log.

**What is left, and why.** The same can happen within that hour if every first replica's machine has also rebooted. Shares, disks and memory are then bit for bit those of a first start, and the date is one that a first start may have.
So a rule that refuses this refuses every first start that no command attends, which the manual of 0.7.0 allows. The case with `rebooted` is the expected failure.

**Cost.** A first start over an hour after `cluster init`, or with a date that is so far off, needs `cluster wait`. The manual already has that step.

**Test.** `tests/e2e/test_founding_once.py`, which failed on 0.7.0.

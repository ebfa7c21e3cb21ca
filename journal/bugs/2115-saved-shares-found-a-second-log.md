# 2115. Saved shares founded a second log

**Found by** a model that tested the core.

**How it showed.** Machines with no data, and with shares saved before the first start, founded an empty log. It was healthy, and a revoked operator worked.

**Cause.** Nothing on those machines differed from a first start, except the date.

**Fix.** The mark of a new cluster suffices for an hour. After that a replica needs the leave that `cluster wait` gives from the original folder, once. The age comes from the authority's certificate, since a copy may reset a file's date.

**What is left.** The same can happen within that hour. Always needing the leave would end that, but also every first start that no command attends.

**Cost.** A first start over an hour after `cluster init`, or with a date that is so far off, needs `cluster wait`. The manual already has that step.

**Test.** `tests/e2e/test_founding_once.py`, which failed on 0.7.0.

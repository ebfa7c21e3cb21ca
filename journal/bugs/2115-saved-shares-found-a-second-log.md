# 2115. Saved shares founded a second log

**Found by** a model that tested the core.

**How it showed.** Machines with no data, and with shares saved before the first start, founded an empty log. It was healthy, and a revoked operator worked.

**Cause.** Nothing on those machines differed from a first start, except the date.

**Fix.** The mark of a new cluster suffices for an hour. After that a replica needs the leave that `cluster wait` gives from the original folder, once. The age comes from the authority's certificate, since a copy may reset a file's date.

Within that hour, a replica with an empty disk also spends the mark if its machine's memory shows that it has had a log.

A machine that has started since `cluster init` has lost that memory, so its replica needs the leave too. This file once said that a reboot leaves no trace, but the kernel has its date.
`/dev/shm`'s own age would also cover containers. It was not taken, as every first start in a container would then wait for a command.

**What is left, and why no fix is possible.** The same can happen within that hour if every first replica is given another machine that was up before `cluster init`, or a new container, and every switch has lost its folder.
Shares, disks, memory and dates are then those of a first start on those machines. So a rule that refuses this refuses every first start that no command attends, which the manual of 0.7.0 allows.
All of the first log's data is gone by then, whatever the rule. The case with `replaced` is the expected failure.

**Cost.** A first start over an hour after `cluster init`, on a machine that has started since, or with a date that is so far off, needs `cluster wait`. The manual already has that step.

**Test.** `tests/e2e/test_founding_once.py`, which failed on 0.7.0. The case with `rebooted` uses a time namespace, and was seen to fail without the last rule.

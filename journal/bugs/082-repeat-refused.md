# 82. A repeat of a committed request was `refused`

**Found by** a model that tested the core.

**How it showed.** A pin ended `committed`. The majority was lost, and the repeat that the message advises ended `refused`, which promises no effect. The pin was then lit.

**Cause.** The client reasoned only about the copies that it had sent itself. With a caller's id, an earlier process may have sent one.

**Fix.** With a caller's id, only a confirmed leader can say `refused`. The client's status polls name the request, and any replica that remembers it makes the outcome `committed`. Otherwise it is `unknown`, as soon as it would have been
refused, and the text says that this attempt had no effect. A leader that knows of a later generation counts as no leader.

A fresh id cannot keep its `refused`: the replicas that answer may be just those that missed the first attempt.

**Cost.** A program that always gives an id now sees `unknown` (HTTP 504) where it saw `refused` (503), while there is no leader. The history checker counts that text as the attempt's refusal, so it still demands that such a request never shows.

**Test.** `RepeatWithoutMajority` in `tests/sim/schedule_steps_test.cpp`.

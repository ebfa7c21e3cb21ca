# 216. Commands went to a given-up replica that still led

**Found by** a model that tested the newest fixes.

**How it showed.** 195's own story, with right clocks. Once the given-up replica was back, up to 10 of 10 `schedule pause` ended `refused` or `unknown`, as did `backup`,
`schedule show` and `replica add`. They named no replica. `status` did not mention the stray one, and if its clock had been ahead, showed only its log. Nothing was lost.

**Cause.** The call went to the first replica that said it led, then to any with a higher term, and took the first refusal as final. Terms of two logs do not compare.
`status` ranked logs by their dates.

**Fix.** A leader says in its status and its refusal whether the switches fence it. The call prefers one that is not fenced, whatever the terms, and waits 200 ms for one
unless every other replica follows the fenced leader or is down. A fenced leader's refusal is final only then too, and names the replica. While any leader is fenced,
`status` shows the log that most switches obey. It names the leaders of other logs.

**Not taken.** Ranking by date, as `status` did: a wrong clock then sends every command astray. Never sending to a fenced leader: it answers reads while the switches are merely off.

**Cost.** While too few switches answer and a replica is also silent, a refusal takes 700 ms in place of 400, and a read 200 ms longer.

**Tests.** `test_commands_pass_over_...` in `tests/e2e/test_rival_resumes.py`; `CallsPassOverIt...` and `StatusNamesIt...` in `tests/sim/switch_quorum_test.cpp`.

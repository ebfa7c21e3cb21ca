# 216. Commands go to a given-up replica that still leads

**Found by** a model that tested the newest fixes.

**How it shows.** 195's own story, with right clocks. Once the given-up replica is back, up to 10 of 10 `schedule pause` end `refused` or `unknown`, as do `backup`,
`schedule show` and `replica add`. They advise "stop them, and use those that it kept", and name no replica. `status` does not mention the stray one. Nothing is lost.

**Cause.** `OperatorCall::take_status` sends to the first replica that says it leads, and then to any with a higher term. It takes the first refusal as final.
`status` ranks by `origin.resumed_at`, but the call does not. It could go on while another replica leads with no refusal.

**How often.** In 3 of 4 clusters when replica 0 is the stray one; now and then when it is replica 2. Never if it was not forced.
Before the fix of 195: not seen in 3 tries, where 195 itself showed in the last. The call's code is unchanged. The manual says to empty such a replica's folder first.

**Open.** Its test is expected to fail: `test_commands_pass_over_...` in `tests/e2e/test_rival_resumes.py`. With one resume on each side it showed only in some clusters, so the test forces the stray replica twice.

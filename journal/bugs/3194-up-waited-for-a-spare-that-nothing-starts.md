# 3194. `up` waited two minutes for a spare that nothing would start

**Found by** a model that ran operators' commands at random. It is a variation of bug 3133.

**How it showed.** A removed voter still had the mark of a called spare when every log was lost. `up` gave no advice, and then stopped every process.

**Cause.** It waited for every spare with such a mark. The supervisor starts one only if the latest list of voters, which the switches may have, names it.

**Fix.** `up` asks the supervisor's own question, and waits for the spare unless the answers show that it is not needed.

**Cost.** Half a second more at each look, for each such mark.

**Test.** The second case of `test_up_asks_for_a_resume_though_a_first_voter_no_longer_starts`. The tester's form of it was seen to fail.

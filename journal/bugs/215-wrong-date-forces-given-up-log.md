# 215. With one wrong date, `force-resume` keeps a given-up log

**Found by** a model that tested the newest fixes.

**How it shows.** As in 195, with replica 2's date an hour ahead while it is forced alone. It serves nothing and is given up. Replicas 0 and 1 take a pin.
After another power cut all three boot, before the switches. `status` shows replica 2's refusal and asks for `force-resume`. That keeps replica 2's log.
The pin is gone, though 0 and 1 answered and held it. While replica 2 is back and the switches are up, `status` also shows only its log.

**Cause.** `with_best_log` (forced_resume.cpp) now ranks two resumes of one log by date first, and `without_shut_out` needs most switches to answer. Nothing on
the replicas says which rival served. The command could refuse to choose between rivals while too few switches answer.

**How often.** 3 of 3. With the date right, the pin stays. Before the fix of 195: 1 of 3, by the random bits. So this case is worse now.
195's stated cost needs two resumes on the side that was given up; this needs one there, and one over all replicas.

**Fix.** The command refuses if the best log and another were forced apart, and the switches have shut out neither. It names both sides and the remedies.
Two forced logs are apart if they are rivals, if their dates contradict their counts of resumes, or if neither replica has the other as a member.
No protocol changed. What `status` shows while replica 2 runs is left to 216.

**Cost.** With the switches off, the operator must now choose even when the dates were right. A replica that missed both a resume and the addition of the
best replica, and was itself removed, is also taken for a rival.

**Tests.** `ForcedApartWithSwitchesOff` in `tests/sim/switch_quorum_test.cpp`, and `test_a_wrong_date_...` in `tests/e2e/test_rival_resumes.py`, which needs libfaketime.

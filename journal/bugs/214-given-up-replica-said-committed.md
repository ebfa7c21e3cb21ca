# 214. A replica that a forced resume had given up made the command line say `committed`

**Found by** `tests/history`, whose check `given_up_take_no_writes` failed with `--with clocks recovery`, and the episode `forced_resume_with_loss`.

**How it showed.** Three replicas committed a pin and were killed before they answered. The other two were forced, and lacked it. The three came back
while the two were paused. The client repeated the pin under its id, and was told `committed`.

**Cause.** The switches had shut the three out, and their leader said so. But when no leader confirms a request, the client takes the word of any
replica that remembers it, and it did not ask whether that replica's log still stood.

**First fix.** A replica's memory counted for nothing if a leader said that the log was in doubt, if another replica had had a later resume, or if it had
itself heard of a later generation. That left given-up replicas that have no leader and hear no survivor. Nothing in them differs from the moment before the resume.

**Fix.** The client asks the demand-aware switches, and believes a memory only if as many still obey its log as a leader would need. Survivors serve nothing until
more than half hold their generation, so `committed` now rests on the same evidence as `done`, which `spec/forced.pml` checks. Otherwise the outcome is `unknown`.

**Not taken.** Asking every voter. All of them can be given up together, and with all of them up there is a leader anyway.

**Cost.** With no leader and too few switches, a repeat ends `unknown` though it has committed, and takes 700 ms in place of 250. So does one that reaches both a
leader that was shut out and a leaderless survivor.

**Tests.** `test_given_up_replicas_without_a_leader_...` in `tests/e2e/test_rival_resumes.py`. `Witnessed` and `TheMemoryOfALog...` in `tests/operator/operator_call_test.cpp`.

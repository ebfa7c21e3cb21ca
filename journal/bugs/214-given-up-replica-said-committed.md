# 214. A replica that a forced resume had given up made the command line say `committed`

**Found by** `tests/history`, whose check `given_up_take_no_writes` failed with `--with clocks recovery`, and the episode `forced_resume_with_loss`.

**How it showed.** Three replicas committed a pin and were killed before they answered. The other two were forced, and lacked it. The three came back
while the two were paused. The client repeated the pin under its id, and was told `committed`.

**Cause.** The switches had shut the three out, and their leader said so. But when no leader confirms a request, the client takes the word of any
replica that remembers it, and it did not ask whether that replica's log still stood.

**Fix.** A replica's memory counts for nothing if a leader says that the log is in doubt, if another replica has had a later resume, or if it has
itself heard of a later generation. The outcome is then `unknown`.

**Cost.** A repeat that reaches both a leader that was shut out and a leaderless survivor ends `unknown`, though the survivor has it.

**What remains.** Replicas that were given up, have no leader, and hear no survivor cannot know of the resume. A client that reaches only them is
still told `committed`, as it might have been just before the resume.

**Tests.** `TheMemoryOfALogThatTheSwitchesHaveShutOutProvesNothing` and the two after it in `tests/operator/operator_call_test.cpp`.

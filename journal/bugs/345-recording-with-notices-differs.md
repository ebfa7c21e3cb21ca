# 345. The recording of a rehearsal with dense notices rehearses to times that are microseconds off

**Found by** a model that tested rehearsals and reports.

**How it shows.** `squeeze` at 32 ToRs, with half of its rows announced. A few circuits differ by 6 to 44 µs when the recording is rehearsed, with or without the notices.

**Cause.** Traced for one circuit, by printing every message of both runs. A stage waits until the notices before it have committed, which takes only a majority. One follower was still syncing then,
so the stage's majority was the second and third followers, and not the first and second. They hear of it one `message_us` later. A recording does not show that sync.

**Options.** Waiting for every follower in a live cluster would let one slow replica hold all stages. Making the syncs of notices free would hide a real cost from every rehearsal.

**Fix.** A write of notices counts as under way until every follower that the leader hears has stored it, and for at most one `disk_sync_us` after its commit. A late follower
is at most one sync behind unless it is faulted, and a run with faults is not promised to repeat. The next notices wait too, or they could keep a stage waiting for ever.
It costs a stage that wait only if it follows a lone write of notices at once, and a dead follower costs nothing.

My first fix waited only in virtual time. But a rehearsal is worth something only while no role can tell that it is in one.

**That fix was not whole.** Its test has one seed, and passed by chance until a change to the planner moved the stages. On seeds 1 to 12, nine recordings still differed before that change, and five do now, in 1 to 8 of about 1,100 circuits.
On the test's seed each is 6 µs off, which is one message. With no notices, none of the twelve differs. I suspected the messages with which a leader has the switches confirm it, but a model that reviewed this found that rehearsed notices ask for none. Its guess, also untraced, is a follower that is still syncing notices that were written beside a stage, which the wait above leaves out.

**The rest.** That guess was wrong too. I printed every message and disk write of seed 2, in both runs. The late disk was the leader's own. Its write of notices had just missed a sync, and waited for the next.
Three followers committed the notices without it, and the wait above asked only about followers. So the next stage queued behind that sync, and needed a third follower for its majority, one message later.
The wait now includes the leader. With that one condition, none of 150 seeds differs. Two guesses by reading had missed what one trace showed.

**Test.** `test_dense_notices_do_not_shift_a_recorded_schedule` in `tests/e2e/test_notices.py` has ten seeds, of which five failed.

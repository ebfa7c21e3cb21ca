# 345. The recording of a rehearsal with dense notices rehearses to times that are microseconds off (open)

**Found by** a model that tested rehearsals and reports.

**How it shows.** `squeeze` at 32 ToRs, with half of its rows announced. A few circuits differ by 6 to 44 µs when the recording is rehearsed, with or without the notices.

**Cause.** Traced for one circuit, by printing every message of both runs. A stage waits until the notices before it have committed, which takes only a majority. One follower was still syncing then,
so the stage's majority was the second and third followers, and not the first and second. They hear of it one `message_us` later. A recording does not show that sync.

**Open.** No fix was built. On paper, waiting for every follower would let one slow replica hold all stages, and making the syncs of notices free would hide a real cost from every rehearsal.

**Test.** `test_dense_notices_do_not_shift_a_recorded_schedule` in `tests/e2e/test_notices.py` is expected to fail.

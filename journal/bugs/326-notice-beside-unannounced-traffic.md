# 326. A notice for a pair that already sent got no circuit, and was called ready

**Found by** a model that tested notices.

**How it showed.** A pair sent 400 Gb/s unannounced, and a job announced 400 more. All 32 new circuits of 8 such pairs were lit late, while `notices ready` said `ready`.

**Cause.** The forecaster asked for the announced streams alone, and the planner took that for the pair's total. Readiness counted any lit circuit of the pair.

**Fix.** A guess is sized on top of what the pair sends that no running notice accounts for. It knows how many circuits the other traffic fills, and readiness counts only those beyond them.

**Not done.** Measuring again until the start would take a job that begins early, as one does that waits for `ready`, for other traffic, and ask for its circuits twice.

**Cost.** Traffic that ends before the job starts leaves circuits lit for nothing. On eight rehearsed `training` traces, up to 3.4% more were lit on a guess, and `ready_share` moved by at most 0.0011.

**Tests.** `Announced.ANoticeAddsToWhatThePairSendsUnannounced`, `Announced.AnnouncedTrafficThatEndsFirstIsNotAddedTo`, and `test_a_circuit_that_another_job_fills_does_not_make_a_job_ready`.

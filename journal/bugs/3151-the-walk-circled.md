# 3151. The search for spines missed placements of small jobs

**Found by** `RearrangedJobs`, the test of bug 3149.

**How it showed.** A drain was `invalid`, or a job `refused`, though the job fitted. It took duplex links or few fibres.

**Cause.** The walk leaves a cycle only by a step that displaces two circuits. The odds of that suit a job of a thousand links, so a job of ten took about five such steps in all.

**Fix.** A job of under 64 links has as many steps as one of 64. In the steps that it gains, the odds follow its size in every other spell. Larger jobs are searched as before.

| Odds, for 20,000 jobs that are known to fit and fill their ports | Refused |
|---|---|
| As for a thousand links | 10 |
| By the job's size | 7, all large and cabled |
| Each in turn, with four times the steps | 0 |

The last row was the first fix. It made the last of 61 hopeless requests outwait its client, in `LongSearch`, and so did twice the steps. The table was not measured again with the present rule, so larger jobs may still be missed.

**Cost.** A small job's hopeless search takes as long as one of 64 links, in slices as before. It is still a random walk, since an exact search can take exponential time.

**Tests.** Seeds 121 and 337 of `RearrangedJobs`, seen to fail first.

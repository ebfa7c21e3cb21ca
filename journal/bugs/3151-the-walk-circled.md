# 3151. The search for spines missed placements of small jobs

**Found by** `RearrangedJobs`, the test of bug 3149.

**How it showed.** A drain was `invalid`, or a job `refused`, though the job fitted. It took duplex links or few fibres.

**Cause.** The walk leaves a cycle only by a step that displaces two circuits. The odds of that suit a job of a thousand links, so a job of ten took about five such steps in all.

**Fix.** The odds follow the job's size in every other spell of steps, and there are twice as many steps, or 64,000 at least.

| Odds, for 20,000 jobs that are known to fit and fill their ports | Refused |
|---|---|
| As for a thousand links | 10 |
| By the job's size | 7, all large and cabled |
| Each in turn, with four times the steps | 0 |

Four times the steps for every job made the last of 61 hopeless requests outwait its client, in `LongSearch`. The table was not measured again with the present number.

**Cost.** A hopeless search for under 1,000 links takes twice as long, or more for a small job, in slices as before. It is still a random walk, since an exact search can take exponential time.

**Tests.** Seeds 121 and 337 of `RearrangedJobs`, seen to fail first.

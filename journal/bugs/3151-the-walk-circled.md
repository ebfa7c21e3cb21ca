# 3151. The search for spines missed placements of small jobs

**Found by** `RearrangedJobs`, the test of bug 3149.

**How it showed.** A drain was `invalid`, or a job `refused`, though the job fitted. It took duplex links or few fibres.

**Cause.** The walk leaves a cycle only by a step that displaces two circuits. The odds of that suit a job of a thousand links, so a job of ten took about five such steps in all.

**Fix.** The odds follow the job's size in every other spell of steps, and a small job has four times as many steps.

| Odds, for 20,000 jobs that are known to fit and fill their ports | Refused |
|---|---|
| As for a thousand links | 10 |
| By the job's size | 7, all large and cabled |
| Each in turn, with four times the steps | 0 |

**Cost.** A hopeless search for under 1,000 links takes up to four times as long, in slices as before. It is still a random walk, since an exact search can take exponential time.

**Tests.** Seeds 121 and 337 of `RearrangedJobs`, seen to fail first.

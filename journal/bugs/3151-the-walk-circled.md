# 3151. The search for spines missed placements (partly open)

**Found by** `RearrangedJobs`, the test of bug 3149.

**How it showed.** A drain was `invalid`, or a job `refused`, though the job fitted. It took duplex links or few fibres.

**Cause.** The walk leaves a cycle only by a step that displaces two circuits. The odds of that suit a job of a thousand links, so a job of ten took about five such steps in all.

**A first fix** gave a job of under 64 links as many steps as one of 64, with bolder odds in every other spell.

| Odds, for 20,000 jobs that are known to fit and fill their ports | Refused |
|---|---|
| As for a thousand links | 10 |
| By the job's size | 7, all large and cabled |
| Each in turn, with four times the steps | 0 |

The last row was the first fix. It made the last of 61 hopeless requests outwait its client, in `LongSearch`, and so did twice the steps.

**That was no cure.** Jobs made from random wirings that leave no room for another circuit are known to fit. On small one-way devices, 11 of 100 such jobs of 61 links were refused, and 31 of 60 with 123 links.

**Fix.** A walk that has got no further in two steps for each link is stuck. It then counts how often each link finds no free spine, and displaces those with the lowest counts, for ports or for a fibre. The counts are halved every 20 steps for each link. The floor of 64 links and the spells are gone.

| Rule | Refused, 61 links | 123 links |
|---|---|---|
| The first fix | 11 of 100 | 31 of 60 |
| A full bundle counts as a displaced circuit | 0 of 60 | 6 of 60 |
| Counts from the start, and a link may go straight back | | 9 of 30 |
| Counts once it is stuck, which never fade | 3 of 200 | 1 of 60 |
| Counts once it is stuck, which fade | 0 of 200 | 0 of 60 |

**Open.** With 32 ToRs on devices of 8 ports, every one of these rules refused every such job of 127 links. The present one refuses 13 of 40 with 92 links, and none of 40 with 61. Choosing spines includes colouring a graph's edges, which is NP-complete, so any search that ends within seconds misses some placements. A search that backtracks might place these, and was not tried.

**Cost.** A hopeless search took 4.6 s of processor time in `LongSearch`, against 2.6, in as many slices.

**Tests.** Seeds 121 and 337 of `RearrangedJobs`, and `FullJobsOf16Tors` were seen to fail first. `FullJobsOf32Tors` is expected to fail.

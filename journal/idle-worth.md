# What an idle circuit is worth, and when a move repays itself

## The problem

0.4.0 was worse than 0.3.0 on plain traffic. A ring that sends for 100 ms in 300, beside light pairs, dropped 4.38% against 0.12%. Sweeps nearly doubled the missed
bytes of pairs that pause. And 127 light senders to one ToR dropped 6% with all its ports free.

## The ring

Three things added up. Light pairs took its ports in a pause, though nothing was dropping. A circuit of 100 could not evict two of 40, since the freed
far ports counted for nothing. And staging waited 24 ms for room that only the move itself could make.

| Each added to the last | Dropped |
|---|---|
| Light pairs spare idle ports; an eviction costs half if heavy pairs wait at the far ends; no waiting for room that cannot come | 0.172% |
| Sweeps allowed for ten flight times after any need | 0.567%: the ring's own start paid for sweeping it |
| Only needs that came since a circuit fell idle count | 0.168% |
| Overload is judged on fresh loads, and a gain under 40% waits until the need is as steady as its victim | 0.114% |
| The rate model solves each link (0.4.0's planner: 6.3%) | 0.149% |
| The new meter, which can report a pair's end in two steps | 0.192% |
| An idle circuit is spared if its pair was heavy, whatever its last price | 0.154%, of which the first phase, which nothing announces, is 0.13 |

At 0.192% I blamed a stale flag for a standing queue, and changed that. Not one circuit differed.

## Pairs that return

An idle circuit stays if its pair has come back twice running within 64 flight times, or once where over a quarter of all starts are returns. I rejected one return
everywhere: by arithmetic 5 to 8% of `drift`'s pairs return by chance at 512 ToRs, and would hold a port of each ToR. A record of hits and misses would be blind for its first 768 ms.
`pause` now misses 2.0%, against 6.5% before and 3.5% with no sweeps at all, because other idle circuits are taken first. Far `drift` kept its p99.

Circuits that fall idle in a burst wait six flight times, which took `flap` at 60 ms from 7,257 circuits to 6,147. Calling off one that was nearly lit cost `flap` 2,230.

## Receivers

A sender uses static spines only once its rotors are full, so a receiver of many light senders has only its rotors. The same formula now serves the bar and staging.
The 127 senders drop 0.06%. With 511 of 6.3 Gb/s all 16 ports are used, and drops fall from 11.2% only to 8.5%: sixteen such circuits carry 3% of the load.

## Short needs

Staging's wait had protected short needs by accident. Without it, 14 of 150 random mixes had a rival ahead. A move of worth w and cost c now waits if its sender's pairs usually
last less than (w + c) / (w - c) flight times, until the need has outlasted them by half. Against 0.4.0's planner on the same rate model, mean drops are 4.66% against 4.97%, and `greedy`'s 6.05%.
But it is still behind that planner on 9 of the 150, and `greedy` on 4. Most have phases under three flight times. The worst, 24 points behind `greedy`, is a ring whose mean worth is below that of steady
pairs which drop nothing: worth is a mean over time, and drops are not.

## Long periods

A ToR forgot its bursts after 5 s. Remembering for a minute everywhere would stop a rehearsal from skipping most gaps, so only a ToR whose bursts add up to 16 flight times does.
A period of 60 s that varies by 1% also needed a window of 2 s, or no rise counted as timely. Beside other traffic the 256 bursts of a history still bound the period.

## A guess that left a busy pair dark

A pair with two dark circuits that shrank to one kept the lower. If the higher lit first, a guess could take it. A new leader, which takes every circuit as lit, could do
the same. Both are now tests; the history that showed it once was not reproduced. A busy pair's other circuits are closed to guesses until those that it keeps are known to be lit.

A later history, on a starved machine, showed it again: a guess took a pair's old circuit 4.6 ms after the pair got a second on a lower spine. That fits a dark circuit being
taken as lit, as all are after a lost status. A pair now keeps its older circuits first. The history holds no rows, so a false report of silence is not ruled out.

## A second round, judged on today's links

Earlier builds model the links more kindly: 0.3.0's own figure for the ring is 0.119%, but its stages, replayed, drop 0.144%. By their own figures 0.3.0 and 0.4.0 are ahead on 193 and 216 of 500 seeds.
So the search now replays them. The ring drops 0.146%.

Each of these was tried by itself, on 118 to 190 random mixes that drop something.

| Change | Result | Kept |
|---|---|---|
| A sweep needs a need that came after the circuit fell idle | Mean drops 6.273% to 6.254; one ring 6.9 to 4.7 | Yes |
| And only needs that are new count, not those that get a port at last | The ring 0.161% to 0.146 | Yes |
| A pausing pair's time of sending counts double if it leaves four links to the other spines | 7.763% to 7.734; better on 4 seeds and worse on 1 | Yes |
| The same for two links | 7.745%; better on 6 and worse on 4, one by 4 points | No |
| A light pair waits for an idle port until it has lost what the heavy pair would | 7.771% | No |
| Follow a pair whenever that beats its share, not only from two flight times | 6.298% against 6.273 | No |
| A new heavy need reserves its sides' spare ports against light pairs | The ring 0.152% against 0.146 | No |

Against 0.3.0's stages, on 64 and 288 ToRs, jobs that share ToRs drop no more in 5 of 8 cases, and 2.46% against 2.44 on average. Partners that change every 18 ms drop no more in 6 of 10, and 1.56% against 1.50.

Never being behind is still missed; docs/performance.md has the counts. The worst seeds are rings whose bursts last a few dark times or less, beside light pairs that take their ports in the first pauses. Others are
phases of a few milliseconds with a tiny dark time, which 0.3.0 chases, and steady fan-in, where which senders get circuits decides the paths of the rest.

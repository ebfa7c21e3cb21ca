# Staging a burst before entering it

## The problem

On the Zen 3 the leader had nine tenths of a `shift` 2.0 ms after it began, and the plan for them at 6.5. That was the largest
step, and it was diffuse: 1,600 instructions a circuit, with no line of a profile over a tenth. Most of it keeps accounts, of
prices, sums, evidence and sweeps, that the usual move does not read. And the planner then has 10 ms with nothing to do.

## Options

Times are from the start of a burst until nine tenths of its circuits are planned, live on the Zen 3.

| Design | Result | Kept |
|---|---|---|
| Link-time optimisation; x86-64-v3; a profile-guided build | `planner_bench`, best of four on a busy machine: the last gains about 15%, and the others less. It would double the build | No |
| Defer only the demand book, and place on the port table | 5.8 to 6.7 ms against 6.8 to 8.2. It still touched ten scattered cache lines a circuit | No |
| **Place from one word of idle lanes for each end, and tell the board afterwards** | 2.6 to 3.0 ms against 6.4 to 6.8 | Yes |
| The same on a full fabric | Rehearsed `squeeze`: the median of a burst 12.8 ms against 15.1, and direct share 0.934 against 0.930, but p99 17.2 against 16.3 | As `burst_fill_percent = 100` |

In eight pairs of runs, `shift` had a p50 of 16.6 to 17.5 ms against 18.1 to 20.3, and a p99 of 18.9 to 24.6 against 20.7 to 28.2.
That is half of the 4 ms saved. The commit and the switches had been working while the planner did, and now start on the whole
burst at once.

## Why not on a full fabric

In a `shift`, about 10 needs in 24,000 find no lane idle at both ends. In a burst of `squeeze` 12 to 15% do, and they wait for the
board to catch up. The p99 of `squeeze` is the slowest 6% of its bursts. Shifting circuits among those just placed would save some,
but about 8% must shift a lit circuit, which needs the accounts. So the choice was between the mean and p99, and p99 is the aim.

## What failed

- A pair that was given one of its two circuits was never given the second. The board had noted its need before hearing of the
  circuit, and a need whose worth has changed is dropped as having been noted again.
- Deciding on each message left one host's needs, which came just too few to be a burst, waiting behind all the rest: 6% of a
  `shift`. Likely rows are now kept until the next plan decides.
- `explain` answered from a board that had not heard of the burst. It now ends the rush.

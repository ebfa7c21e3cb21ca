# A placer that goes ahead of the board

## The problem

Live at 4,096 ToRs, the last stage of a burst was planned 5 to 6 ms after it began, and the planner's thread computed for most of that time. And every burst of `squeeze` had a few needs that were planned 14 ms late.

All times below are the planner's alone, on one core of an Intel Xeon under a load average of 35 to 50. The harness is `need_bench` fed with a generated trace of 1.2 s, in slices of 1,024 rows and with cold caches.
It counts from the first row until 97% of the burst is staged, swaps included. Whole runs differed twofold, so cells are the tenth percentile of 24 bursts, from the two programs side by side. **No live run was timed for this entry.**

| Before, µs | Storing rows, and peaks | Review, queue, fits and flush | Swaps | All |
|---|---|---|---|---|
| `squeeze`, 9,000 needs | 430 | 1,150 | 610 | 2,230 |
| `shift`, 24,500 needs | 430 | 1,990 | 60 | 2,520 |

A need of `shift` took 820 instructions, and was copied through seven lists. No one place was slow.

## Options

| Design | `squeeze`, µs | `shift`, µs | Kept |
|---|---|---|---|
| Records of changed pairs, found in the planner, with a review of only those | A fifth slower | Two fifths slower | No |
| That, with the records of a slice in one list, items filled field by field, far ends written in batches, and a receiver's load bounded by its ports' prices | 2,010 | 2,630 | No: [the patch](paths/changed-pairs.patch) |
| Records found on the leader's loop | By arithmetic, 350 less in the planner and 150 more on the loop | | Not built: the loop is as busy in a burst |
| **A placer that reads whole rows, on a table of its own. The board follows afterwards** | 1,290, against 2,380 | 1,330, against 2,520 | Yes |

The first two rows were tried because a probe had placed a need in 50 to 80 ns from such records. But its records were free. Finding them means reading the old row, which costs what they then save.
**The port table already is the old state.** Comparing a row's receivers with a side's sixteen peers gives both the circuits that have fallen idle and the pairs that lack one, with no old row and no record.
The gain comes from what is put off: storing the row, its peaks, prices, the draft, and far ends.

Of the placer's time, copying the rows takes about 130 µs, and copying the ports 150. So a need of `shift` costs 43 ns without those and 54 with them. One of `squeeze` costs 110 and 140, of which swaps are about a third.

## The design

- Rows wait in an inbox until the next plan. A sample of 24 says whether they are a burst.
- The placer copies the board's ports into masks, and stages the needs of each slice as it comes.
- Its stages go into the same inbox. In the turns between, the board takes in rows and stages in order, as if it had made the moves itself. It checks that its own draft gives as many changes.
- The board makes no move until it has caught up. Any claim, fault or question ends the burst at once. So the advisers never see a delayed view, and one thread gives the same plans in rehearsal as live.
- A swap asks `Room` with upper bounds on what both sides lack. They start from the ledger, and rise with each row.
- A side whose needs exceed its spare ports is left to the front, which puts the heaviest first.

## What it costs

| `need_bench` at 1,024 ToRs, in instructions | Before | After |
|---|---|---|
| Until 97% of a `shift` is staged | 5.0 million | 3.0 million |
| All of the planner's work, for a need of `shift` | 2,430 | 2,740 |
| The same for `drift`, whose rows pass through the inbox | 6,670 | 7,070 |
| Until 97% of a `squeeze` is staged | 7.6 million | **9.2 million** |

Many pairs of that bench's `squeeze` are brief, so 5% of its needs are held down for a millisecond or so. The bench's clock stands still through a burst, so those wait until the board has caught up. With a running clock the placer meets them once their wait is over.
In time, that figure fell even so: from 5.6 to 6.9 ms, to 3.6 to 5.1. The limits in `test_planner_cost.py` were raised for the second row and the last.

Rehearsed at 4,096 ToRs, `squeeze` lit 217,282 circuits against 217,214, and missed 4.31% of the bytes against 4.30%. At 16,384 it lit 0.3% more, and `shift` missed 6.11% against 5.95%. At 512 ToRs, `bursts`, `noisy` and `training` gave the same figures as before, and so did `bench/overload`.
`bench/search` was behind the older program on none of 60 seeds, but its fabrics are mostly too small for a burst.

The front and the placer now each have a fit and a swap. The front's stay for single needs, duplex links and cablings, and so do its rules for a burst and the backlog. **Nothing was deleted.**

## Rehearsed

By the fast engine, one seed, with p50 / p99 / p99.9 in ms. The placer's units are set near its measured cost. The front's are still about a third of theirs, which flatters *before*.

| | ToRs | Before | After |
|---|---|---|---|
| `squeeze` | 4,096 | 11.1 / 13.6 / 22.1 | 11.1 / 13.4 / 18.9 |
| `shift` | | 12.4 / 13.7 / 13.8 | 12.5 / 13.6 / 13.6 |
| `drift` | 16,384, with `buffer_mib = 512` | 11.1 / 13.7 / 16.0 | The same |
| `squeeze` | | 11.3 / 20.4 / 29.3 | 11.3 / 17.8 / 22.7 |
| `shift` | | 15.7 / 18.9 / 19.0 | 15.9 / 18.7 / 18.8 |

## The tail of `squeeze`

The late needs were 0.6% of a burst, so they never set p99. [They waited for room](bugs/4441-a-bursts-last-needs-waited-a-dark-time.md), and a quarter as many still do.

## What failed, and wrong guesses

- I expected a record to cost a dozen instructions. Assigned whole, g++ built it on the stack from narrow fields and read it back in wider pieces, which stalls. Finding records then took longer than all of the old intake.
- Bounding a receiver's load by its ports' prices cost as much as it saved. Prices may be a ninth too high, so the bound failed just where room was tight.
- At first the board followed only in turns that staged nothing. Single needs never stop, so it starved, and the burst's leftovers waited a whole flight time.
- Then it followed in short turns, each with a small stage. Every stage is a message to each switch, so catching up took 6 ms. Long turns, once the slices have ended, made that 3 to 4.
- One stage for all rows at hand took the rehearsed p50 of `shift` at 16,384 ToRs from 15.7 to 17.3 ms. A stage now has 3,072 rows at most.
- A row that came twice counted its need twice at the receiver, which then looked short of ports.
- An empty call of `set_demand` once made an entry in the inbox, so a caller that makes one each turn never saw the board catch up.

## Tested by another model

A temporary check in the board's replay looked at each of the placer's circuits. None was on a closed, uncabled or pinned port, and none took a circuit that its pair's row still needed.
It ran through 225 random rehearsals, of which 136 reached the placer, and 420 seeds of the planner's rig, with faults, classes, guesses, pins and new leaders. About 900 more seeds had only the first of those checks.
Two bugs cost time: [4641](bugs/4641-the-placer-counted-circuits-that-were-long-lit.md) and [4642](bugs/4642-light-pairs-held-a-burst-back.md).

Where ports are tight, the placer rehearses slower than the front alone, whose units are too cheap. With 15 of 16 ports in use and 6 of them shifting, p99 was 16.2 ms against 15.0 at 1,024 ToRs, and 29.9 against 24.2 at 4,096.
That is the fast engine and one seed, and the cause was not found. With `fill_from_percent = 0`, or while any drain stands, the placer does little or nothing.

A model that tested it ran 225 random rehearsals with and without the placer. 16 were worse in drops or time, and 6 better. Overloaded `squeeze` dropped 7 to 17% more bytes, and once 0.23% in place of 0.16%, with rapid bursts and faults. Each was one seed.

The placer had used up the margin of `drift` in test_planner_cost.py, and the table of claims and classes then took it to 7,136 instructions a need, against a limit of 7,100.
A running count of drafted changes saved 33, and inlining `Board::wake` 20, so the limit stays. Judging a slice before copying it into the inbox saved nothing, as `drift`'s rows come in smaller batches. That copy still costs 3%.

## What stands in the way

- **Live figures are unknown.** On a busy machine at 1,024 ToRs, `perf` showed the leader's loop spending about as much on a row as the planner did: decoding, peaks, and copies for the planner and the forecaster. That is now the longer half of the pipeline.
  The loop's peaks could wait too, if it only appended the old row to a list.
- Duplex links and cablings do not use the placer.
- At 16,384 ToRs, `drift` has no bursts, and its p99 is unchanged. The advisers' accounts cost over a microsecond a need.
- A need that fits only on a slow spine goes there. A swap could often avoid that.

## With honest charges

These are p99s in ms, by the fast engine and on one seed, with parts switched off one at a time.

| | As it is | No placer | No swap in the placer | No swap in the front |
|---|---|---|---|---|
| `drift`, 4,096 ToRs | 11.5 | | | 11.5 |
| `squeeze` | 15.0 | 17.3 | 25.1 | 15.0 |
| `shift` | 16.8 | 17.9 | | |
| Two-way `squeeze`, duplex | 17.9 | | | 26.0 |
| 15 of 16 ports busy, 6 shifting | 42.4 | 43.8 | 52.3 | 43.0 |
| The same at 1,024 ToRs | 20.2 | 19.5 | | |

So the loss where ports are tight came from the front's cheap units, and is gone once both are charged what they cost. Neither is quick there.

The extra drops were real: on five traces at 1.35 times `squeeze`, 0, 8, 11, 12 and 59% more, with or without the placer's swaps. It takes needs in the order of their rows, which matters where the other paths are full.
It now stays out while those are 90% full. It does work beside a drain that has finished, which includes absent racks.

**Fit and swap still exist twice.** Neither swap can simply go, as the table shows, and beside 880,000 brief needs a second the front's is worth a fifth of the needs met. The placer could take over only with duplex links, fibres, guesses, over 64 spines and a table that lasts between bursts. That was not attempted.
The backlog stays too, as it bounds the front's queue while no [ration](rations.md) may be given.

## Overloaded `squeeze`, against 0.8.0

Percent of the bytes dropped, by the fast engine, at 512 ToRs on 1.5 s of seeds 5061 to 5063.

| Load | 0.8.0 | 0.8.0, charged as much for planning | Now |
|---|---|---|---|
| 1.35 | 0.014, 0.019, 0.020 | 0.013, 0.018, 0.019 | 0.013, 0.018, 0.020 |
| 1.5 | 1.35, 1.46, 1.47 | 1.38, 1.48, 1.50 | 1.39, 1.50, 1.50 |
| 1.8 | 16.6, 16.6, 16.8 | 16.6, 16.7, 16.7 | 16.5, 16.7, 16.7 |

Two more seeds at 1.35 agree as well. The 2 to 3% at 1.5 is nearly all the charge. So the manual needs no caveat. Larger fabrics were not measured.

## Why fit and swap cannot share a home

A model that wrote neither read both for a local merge, and found none that keeps the results. `duplicates` finds no six shared lines between them, and no function, member or constant of the planner is unused.
The two fits are about ten lines each, over different tables. The swaps, of about 65 and 110 lines, choose differently on purpose:

| | The front | The placer |
|---|---|---|
| Ports | A price for each, with both halves of a duplex link and the fibres of a cabling | One bit for each, with no prices |
| What a swap costs | The shift, and the prices of the ports that it takes, which may hold guesses | The shift alone, by prices that may be a row behind |
| Candidates | The best at each side, and then again among dark circuits | All of them in order of cost, reading a circuit's age only when it leads |
| Room | `Staging::admit`, on loads that have been booked | `admits_shift`, on upper bounds of its own, since nothing has been booked |

The only rules that they share, `shift_charge`, `budget`, `to_swap` and the bars, already have one home each. Making either follow the other changes plans.
Dropping the placer's swap takes the p99 of `squeeze` from 15.0 to 25.1 ms, and dropping the front's takes that of duplex links from 17.9 to 26.0, as the table above shows. Giving the placer prices, halves and fibres would make its table the board, on which a burst of `shift` took 5.0 million instructions against 3.0.

# When demand changes faster than the leader can plan

[Rations at the hosts](rations.md) have since met the aim. This is what came before them.

## The problem

On six busy cores, 0.6.0 met 16% of 204,000 changes a second, and had seven elections. The aim was that at twice its limit, a leader has no election, and keeps 80% of its peak rate of useful circuits.

The trace here has pairs of 55 to 99 Gb/s that last 20 to 40 ms, beside two a ToR that last 400. A circuit is *useful* if its pair has it for 5 ms.

Live, the elections did not recur, even before this work: there were none at 1,024 ToRs and up to 415,000 needs a second, on 32 cores with a load average of 100. At that rate the feeders fell behind before the leader did.
So the limit was found in rehearsal, at 256 ToRs with `planning_step_ns = 3000`, which is 150 times too slow. There the planner lit nearly as many circuits as ever, but late. A plan was bounded in work and not in time, and reviewed every changed row first.

## Options

Useful circuits a second, in thousands, by the needs offered.

| Each added to the last | 18 | 36 | 53 | 70 | 87 | 104 |
|---|---|---|---|---|---|---|
| Before | 15 | 7 | | 5 | | 7 |
| A plan is kept to a quarter of a dark time, and rows wait in line | 18 | 30 | | 22 | | 16 |
| The advisers give way while rows wait | | 35 | | 22 | | 16 |
| **The front gets a sixth of a plan, not half** | | 35 | 40 | 29 | 22 | |
| Not kept: no sweeps of idle circuits, added to the second | | 30 | | 22 | | 16 |
| Not kept: a sixth for the front and three quarters for rows, added to the second | | 34 | | 23 | | 14 |

At 70,000, the heaviest quarter of the rates have 40% of their bytes on circuits, the lightest 18%, and the lasting pairs 90%. Before, that was 19, 18 and 80%.

**The aim is missed.** With more ToRs in place of more pairs a ToR, the peak is 38,800 at 44,000 offered, and twice that gives 25,700, or 66%. With more pairs it is 55%. Before, it was 51% of a peak of 14,500.
By arithmetic, a quarter of the time then goes on storing rows, most of which are replaced before their turn. The leader's table could hold those back. And a sender whose turn comes only every 20 ms shows mostly pairs that are about to end.

## A second attempt

Each alone unless it says so, on a new draw of the trace, in thousands of useful circuits a second. None reaches the aim, and each that was run near the peak lowered it, so none was kept.

| | 53 offered | 104 offered |
|---|---|---|
| As it is | 42.0 | 20.3 |
| Three quarters of the rows are taken newest first | | 22.0 |
| Half of the senders go first, by turns of eight flight times; a third | | 23.8; 22.8 |
| Plans of half a dark time; of an eighth | | 14.3; 22.5 |
| The front gets a third; a twelfth | | 21.0; 17.0 |
| Rows get a quarter; three quarters | | 24.8; 16.4 |
| The advisers give way for eight times as long | | 20.3 |
| Plans of an eighth, and a quarter for rows | 39.9 | 25.8 |
| The same, and half of the senders first | 30.3 | 28.1 |

The last row keeps 93% of its own figure at 53, but only by giving up a quarter of the peak. What bounds them all is that a row does not say how old a pair is, so a late review cannot tell which pairs are about to end.

## Where the time goes

Thousands of units of work in 1.2 s of the same rehearsal, counted by kind. The planner has time for 400, and does a little more after the trace.

| Needs offered, thousands a second | 18 | 35 | 53 | 104 |
|---|---|---|---|---|
| Storing rows | 30 | 53 | 74 | 136 |
| Reviewing rows | 131 | 231 | 174 | 116 |
| Placing needs, with swaps and staging | 22 | 41 | 67 | 101 |
| Pricing idle circuits | 22 | 42 | 46 | 45 |
| Writing stages, and hearing of light | 31 | 41 | 61 | 43 |
| The ledger | 95 | 9 | 7 | 6 |
| Circuits lit, thousands a second | 18.1 | 34.1 | 50.6 | 35.5 |
| Needs that had a useful one | 18.3 | 35.2 | 41.1 | 18.7 |

At 104, rows take 55% of the time, and about half of the circuits come too late. Storing grows with what is offered, whatever the planner then does.
By arithmetic, that alone keeps any order of work inside the planner to about 83% at twice the limit. So demand has to be shed ahead of it.

## Admission by weight and age

This is **not in the product**. It is [a patch](paths/admission.patch). The leader's table gives the planner only the heaviest share of new pairs, and that share follows how long rows wait.
The others count in their row's remainder until they have outlived most pairs. Nothing is held back while an operator's change is open.

Rehearsed, in thousands of useful circuits a second. One run each, on the traces that it was tuned to.

| Offered | 44 | 53 | 87 | 104 |
|---|---|---|---|---|
| The product | | 41.1 | | 18.7 |
| Admission that aims at a wait of 4 ms | 39.3 | 37.3 | 33.2 | 31.7 |
| The same, but 2 ms | 35.0 | | 29.5 | |
| The same, but 6 ms | 39.7 | | 35.7 | |
| 4 ms, remainders renewed a quarter as often | 39.3 | | 33.1 | |
| 4 ms, lasting pairs wait nine times as long | 39.3 | | 34.1 | |
| 4 ms, three eighths of the gain | 39.5 | | 33.4 | |
| The patch: 6 ms, or a sixth of a pair's mean life | 39.7 | 40.7 | 35.8 | 34.1 |

That is 88% of the peak at 87, and 84% at 104, where the product has 45%. At 104, heavy pairs have a circuit for 37% of their time, light ones 6% and lasting ones 85%, against 17, 5 and 78%.
A rehearsal charges nothing for the sifting, which runs on the leader's loop.

**Live it did not gain.** A preloaded library held the planner's thread for 600 µs after each 25, at 256 ToRs with 87,000 offered. One run each, on a shared machine:

| | Useful, thousands a second | Statuses that showed overload |
|---|---|---|
| The product, not slowed | 76.3 | 0 of 7 |
| The product | 18.5 | 1 of 8 |
| Admission by the wait in the planner's line, at 4 ms; late rows count as overload | 15.6 | 5 of 8 |
| The patch, in which the length of the thread's turn counts as a wait too | 7.8 | 7 of 7 |

## Why admission lost live

`bench/overload/overload.py` now draws such traces and scores them. On a fresh seed, rehearsed, in thousands of useful circuits a second:

| Offered | 36 | 43 | 51 | 86 | 101 |
|---|---|---|---|---|---|
| The product | 35.4 | 38.2 | 39.0 | 17.5 | 13.0 |
| Admission | | 38.2 | 39.0 | 35.2 | 34.8 |

So the product keeps 33 to 45% of its peak, and admission 89 to 90%.

With the stalls of 600 µs again, a log showed the admitted share at its floor of 6% throughout, while rows still waited 9 to 150 ms. **Shedding did not end the wait that steers it.**

- About 15,000 rows a second still came. By arithmetic, renewing each ToR's remainder every 20 ms makes up to 12,800 of them, whatever the share.
- Plans had shrunk to 150 to 500 units of work, and storing rows took about as long as planning. `Pace` counts that work but not its time. A rehearsal charges both.

That planner was far beyond twice its limit: the product lit 3.8 thousand useful circuits, and admission 4.5. With a thread that is evenly 25 times as slow, at a load average of 30, one run each:

| Offered | 21 | 41 | 81 |
|---|---|---|---|
| The product | 16.3 | 26.2 | 26.7 |
| Admission, with a turn's length as a wait | 18.6 | 33.4 | 26.0 |

None had an election, and at 81 every status showed overload. The differences are within the noise. There the share swung between 31 and 91%.
A unit of work took ten times as long in one turn as in another, so after a quick plan the advisers got a long one, which counted as a wait. In a rehearsal every unit costs the same.

[The patch](paths/admission.patch) now sizes plans by the mean speed, and steers only by the planner's line. On a quiet machine, 30 times as slow, it gave 15.1 and 23.8 at 16 and 31 offered. The mean speed alone gave 15.0 and 25.3, and the product 15.7 and 25.7.
Higher rates were run only at a load average of 140, where all three lit 2 to 5 thousand and had elections. **No gain has been shown live, so it stays out.**

Left to do: measure it on a quiet machine beyond the limit, and renew remainders in step with the share. Its test `PairsOfOneRateAreShedInPart` fails, it has had only 60 fault seeds, and no test makes an operator's change while it sheds.

## Choices inside it

- **The caller says how long a plan took.** The time between calls would need no new input, but it includes waits for the log, and smaller plans would only make those worse.
- **A row is stored at once, and only its review waits.** So staging and drains go on judging by the newest rates.
- **The planner's thread takes in all rows once three for each ToR wait.** It used to plan through as many as 65,536 in order, and past that the leader's own loop did the work.

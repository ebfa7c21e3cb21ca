# Slow optics: never do worse than leaving them alone

## The problem

Switches that are sold take 40 to 200 ms a command, and a link may need seconds to come up. There the default policy lost to a wiring that never moves: random circuits on every port, with relays.
On `drift` with moves of 1 s it carried 75% of that wiring's load. The aim was 98% at any move time from 50 ms to 5 s, and more where hot spots outlast ten moves.

## Method

`bench/slow_optics.py` sets the two capacities side by side. A search takes minutes, so the rule was tuned on single rehearsals at 98% of the fixed wiring's capacity, by the fast engine, at 128 ToRs, on seed 1.
Those cells are **bytes dropped in 10,000**, and 1 or less passes. Hot spots last 100 to 500 ms, and `shift` ×2 is that trace stretched to twice the length. Stretched traces from ×5 on take their plain trace's capacity.

## Each change, on top of the last

| | `drift`, 50; 200; 5,000 ms | `shift`, likewise | `squeeze`, likewise |
|---|---|---|---|
| Only keep the ports lit | 0.22; 38; 301 | 62; 239; 493 | 0.20; 155; 868 |
| A need must be likely to last 4 moves; one port at a time from 85% load; loose ends are lit in the same stage | 0.13; 0.19; 0.18 | 14; 0.73; 0.78 | 0.20; 0.26; 0.12 |

So lit ports alone are no answer. The three parts of the second row were not measured apart. What was left was `shift` at 50 ms, where moves do pay, and all hot spots then end together.

| At 50 ms | `shift` | ×2 | ×5 | ×12 |
|---|---|---|---|---|
| One port at a time from 70%, not 85 | 1.5 | | | |
| That, and 6 moves to pay | | 3.9 | | |
| Instead of which: two ports at a time; always one | | 6.0; 2.6 | | |
| Always one, and at most one circuit a pair; at most two | | 0.54; 1.5 | | |
| Always one, and no light pairs; at most half of the ports for needs | | 2.2; 3.2 | | |
| Back to 4 moves. A pair's k-th circuit needs k times as long, and idle pairs are thinned to one circuit | 0.63 | 3.6 | | |
| The same with k² | 0.91 | 0.75 | | |
| Any further circuit needs 24 moves, as k² would take minutes for a wide pair | | | 0.42 | 1.11 |
| A circuit whose pair has ended is as cheap as a filler | 0.60 | 0.42 | 0.89 | 1.01 |
| **As built**, after other changes to the planner | 0.73 by the full engine | | | 0.82 |

**Circuits side by side were the cause.** I had expected dark ports. But after a shift the fabric relays over the old hot spots' circuits, and four between one pair of ToRs reach no more receivers than one does.
They were also priced above fillers, so new needs took the useful random circuits and left those.

## Two mistakes

- **A lone hot pair on an idle fabric should not wait 20 s,** so a nearly idle fabric risks moves for young needs. The first version allowed one at every ToR. Traffic that starts light could then have a sixteenth of the ports dark when its load comes, so there is now a budget of one port in 256.
  I blamed that for `flap` at 2 s, which dropped 2.0, and the budget did not help: 2.6.
- **The real cause** was that a pair which finds a lit circuit at the first report counts as inherited, and so as of any age. With every port lit that is chance, and a few such pairs made hot spots look long. Then `flap` dropped 0.08.

## The result

Capacity in percent of the fixed wiring's, on the fresh seed 4409:

| | 50 ms | 200 ms | 5 s |
|---|---|---|---|
| `drift` | 100 | 100 | 100 |
| `squeeze` | 100 | 100 | 100 |
| `shift` | 101 | 101 | 101 |
| Two-way `drift`, on two stages of duplex devices that take one command at a time | 101 | 101 | 101 |
| `drift` ×2, whose hot spots last 12 moves | 101 | | |
| The same, with a load that rises over 2 s | 113 | | |

The gain on `drift` ×2 is small because the trace starts at full load on the random wiring, before any pair has proved itself.
For the same reason it can be nil. One second of `drift` ×200 at 64 ToRs, with moves of 5 s, dropped 1.02 at the plain trace's capacity, though its hot spots last 12 moves. With moves of 1 s it dropped 0.04 at 102%, and 1.35 at 108%.

These dropped under 1 in 10,000 at 98%: `training`, `fanout`, `flap`, `overload` and `uniform`, at 50 ms and 5 s; `drift` and `shift` by the full engine, at those times, and with `squeeze` at 75, 110 and 1,000 ms;
and on seed 7, two-way `shift` on duplex devices and two-way `drift` on two stages of them, one command at a time, at 50, 200 and 5,000 ms. `shift` has the least room, at 0.7 to 0.95.
Live, with 64 ToRs on duplex gNMI devices of 200 ms, `drift` at 1.9 dropped 0.23% before and under a millionth now, with 420 circuits for 5,734. That is one run each.

## Costs

- **`drift` at 50 ms carried 114% before, and 100 now** (seeds 1 and 4409). Its hot spots last six moves, and the old policy served them all at once. That same haste is what loses on `shift`, and the planner cannot tell the two apart until one has ended.
- **`greedy` now wins where needs last two to four moves.** `bench/search/search.py --first 770007` drops 21.1% against its 18.2, and on seed 770009 a collective ends 15% later. Both have moves of 125 ms, and passed before. The search was not run widely.
- Short hot spots get no circuits, so retarget time means little on such a fabric.
- A silent fabric lights every port, which [was refused for quick optics](fillers.md#resting-on-fillers). Tests that only wanted a slow move now turn relays off.

## Which optics are slow

Those whose flight time is 40 ms or more. The waits go by the measured time of a move. If the fabric file understates it, optics count as slow once most switches have [found a device slow](slow-devices.md).
The measured time alone would not do: a busy controller on many machines also takes 40 ms, with no port dark for that long. That path is tested in the planner only.

Not tried: over 128 ToRs, notices at the limit of load, a fabric without rotors, and choosing a need's spine by which far ends can spare a port.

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

Not tried: over 128 ToRs, a fabric without rotors, and choosing a need's spine by which far ends can spare a port.

## Where relays are of no use

A model that had not written these rules tried them against 0.8.0. They all protect relays, and they cost most where there is nothing to protect: the fabric needs no relays, or has far more traffic than they can carry.
All figures are by the fast engine. The choices were made on seed 1 and on the search's seeds from 770001, so only figures for other seeds are independent.

### Announced traffic

The first column is the missed share of `training` with its notices, at 32 ToRs and half of the capacity, with moves of 50 ms. The others are bytes dropped in 10,000 at 98% of the fixed wiring's capacity, at 64 ToRs.

| | Missed | 50 ms | 200 ms | 1 s |
|---|---|---|---|---|
| 0.8.0 | 18.9% | | | |
| The rules above | 35.0% | 0.25 | **2.1** | **5.1** |
| An announced pair that has begun need not prove itself | 34.5% | | | |
| Instead: any number of ports while the other paths are under 70% full | 23.2% | | | |
| Both | 20.3% | 5.3 | 142 | |
| Both, counting what the sender has announced as load | 29.8% | 0.11 | 11 | 51 |
| Instead: always one port at a time | | 0.00 | 0.08 | 0.30 |
| One port, but all if the fabric's mean load has needed no relays since 8 moves after the planner began | 20.6% | 0.61 | 52 | 0.30 |
| **The same for each ToR too, and counted from the first traffic** | 24.3% | 0.00 | 0.08 | 0.30 |
| That, with two ports in place of one | | 0.09 | 0.46 | 0.71 |

So notices had been breaking the floor, which nobody had tried ([5062](bugs/5062-notices-took-relays-dark-in-a-lull.md)). On seed 5061, from 200 ms up, they dropped 11 to 16, and now 0.7 to 1.1.
I first judged room by the present load. But a guess comes in the lull before its phase, so only a memory of past phases can tell.
Much of what is still missed comes in the first eight moves: on 30 s of seed 5061, 0.8.0 misses 11.4%, the old rules 20.2 and these 12.7.

**The cost falls between the two.** At 1.6 times the load, where relays are needed but nothing is dropped, the missed share is now 60%, against 48 before and 31 in 0.8.0. Two ports at a time would win some of that back, but left little room on the floor.

### Overload

Points of bytes dropped. The sum is over ten overloaded seeds of the search, where `greedy` has 265. The last column is `shift` with moves of 200 ms, at 130% of the fixed wiring's capacity, where that drops 5.7.

| A ToR is swamped above | And its pairs then get circuits | Sum | Behind `greedy` | `shift` |
|---|---|---|---|---|
| Never | | 255 | 7 | 5.7 |
| 100% | At once | 234 | 1 | |
| 100% | After 4 moves, on any number of ports | 257 | 7 | 5.7 |
| 100% | After 2 | 252 | 4 | 6.6 |
| 100% | After half a move, if demand holds for 8 | 222 | 2 | 7.8 |
| 100% | After a tenth, likewise | 217 | 1 | 8.4 |
| 120% | The same | 220 | 3 | 5.7 |
| **110%** | **The same**, which was built as an eighth | 218 | 1 | 6.3 |

The search's traces last about eight moves, so a pair that proves itself first gains nothing. What works is to judge all pairs together, by Little's law, which shows brief demand within a move.
Until then the planner guesses, and a wrong guess costs one wave of moves: seed 770171 went from 25.8 to 30.0, and 770137 from 2.5 to 4.3. Both are still far ahead of 0.8.0.

| Seeds behind `greedy`; points dropped in all | 0.8.0 | Before | Now |
|---|---|---|---|
| The first 40 with slow optics from 770001 | 0; 349 | 9; 352 | 4; 317 |
| The first 40 from 880001, which are fresh | 0; 269 | 4; 234 | 4; 213 |
| 60 of any optics from 990001, also fresh | 2; 180 | 4; 177 | 4; 175 |

So on fresh seeds fewer bytes are dropped, but as many seeds are behind. By the full engine, 2 of the 50 from 770001 are behind, where 5 were. What is left:

- **Collectives of flows** (770009, 880103) end 15 and 36% later than under `greedy`. They do not count as swamping, and a row does not say how much is left to send. Moving once the sender's queues stand comes too late: 770009 then ended at 485 ms, against 450 with no move.
- **Heavy pairs that keep pausing** (880114, 990056) probably look like brief demand. That was not traced.

### The gain on long hot spots

**0.8.0's 114% on `drift` at 50 ms came from the trace.** Its background begins at 50 ms, just as the circuits that were staged at zero light. With the background there from the start, at 128 ToRs and 98% of the fixed wiring's capacity, 0.8.0 drops 29 in 10,000, and this policy 0.2.
No policy can gain on a trace that starts at full load, since the random wiring must carry it for a move at least. The gain shows once the load rises slowly. Bytes dropped in 10,000:

| Load, of the fixed wiring's capacity on the plain trace | | 100% | 105% | 110% |
|---|---|---|---|---|
| Moves of 50 ms, 128 ToRs, `drift,ramp-ms=2000` | 0.8.0 | | 0.01 | 0.03 |
| | Now | | 0.19 | 2.1 |
| Moves of 5 s, 64 ToRs, `drift,stretch=200,seconds=0.5,ramp-ms=60000` | Fixed wiring | 3.3 | 16 | 50 |
| | Now | 0.03 | 0.05 | 3.5 |

So hot spots of twelve moves gain over 5% at 5 s too. With hot spots of six moves, 0.8.0 still carries more. At 32 ToRs, where a random wiring joins half of all pairs, the gain at 5 s was under 5%. Each is one seed.

### The floor has no room in two places

On seed 5061 at 64 ToRs, `shift` at 50 ms drops 1.10 in 10,000 at 98% (1.04 before these changes, and the fixed wiring 0.80), and passes at 96%. `training` with notices at 5 s drops 1.07, and passes at 97%.
`shift` passes at 98% on seed 1, and on seed 5062 at 128 ToRs. The notices' circuits light long after their traffic has ended: the planner is not told how long that will last.

## Beside drains, pins and reservations

| Trial | Result |
|---|---|
| 36 cases of `bench/search/changes.py` at 16 ToRs, with moves of 50 and 200 ms, against 0.8.0 | None of 31 was left dropping. Of 11 changes that 0.8.0 finishes, 3 were still waiting when the traffic ended. Three more cases dropped traffic before the change, where 0.8.0 had settled |
| Six rehearsals by the full engine at 32 ToRs, with seven pins, two reservations, a drain of one job's spine and a killed leader, from half to 1.5 times the capacity, with notices and duplex links | Every promise held. The other pinned and reserved circuits never went dark, and the job moved. Five of the drains waited until the traffic had ended, two of them at half of the capacity. A new pin did too, once, under overload |

Those that dropped have two demand-aware spines, and steady pairs of over one link, which waited 24 moves for their second circuits ([5066](bugs/5066-a-congested-pair-waited-24-moves.md)). Bytes dropped in each:

| Further circuits wait only 4 moves if | Seed 5065 | 5077 | 5094 | `shift` ×5 at 98%, in 10,000 |
|---|---|---|---|---|
| (0.8.0) | 50 GB | 7.7 GB | 0.9 GB | |
| Never | 298 | 15.2 | 2.2 | 0.88 |
| **The sender's queues stand** | 274 | 15.2 | 2.2 | 0.88 |
| Its traffic meets a full link at a relay | 224 | 17.2 | 0.4 | **1.77** |

The second sign helps more, but it is also on near the limit of load, where it breaks the floor. So those fabrics still drop 2 to 5.5 times as much as on 0.8.0 while they settle.

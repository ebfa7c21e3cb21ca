# Room for a move

## What the old estimate missed

| Missed | How I knew | Now |
|---|---|---|
| A pair's static routes share links | A pair with 1,960 Gb/s of uplinks lost a fifth of 1,300 | The router gives the pair's routes, and the busiest link sets the rate |
| Rotor slots do not divide evenly | With 64 ToRs on 32 rotors, two senders of 900 Gb/s lost nothing, and of 1,000 lost 18 MB in 40 ms. Each reaches one relay in two slots, which has one onward: three shares of 64 fill a slot at about 950 | The pair is counted again by that ratio, from at most 64 relays |
| The ledger is a burst behind | On `squeeze`, a circuit was shifted at a receiver 1 ms after a 390 Gb/s pair began there | Loads at a ToR come from the newest rows. The board keeps each receiver's total |
| Buffer absorbs only a short loss | By reading | It counts only if the move lights the pair again |

These figures are the rate model's. They were not checked against the packet engine.

## When a move may go without room

| Option | Why or why not |
|---|---|
| After a deadline, as before | Turns a fabric that drops nothing into one that drops for good |
| Never | On a full fabric, light pairs would keep every port from heavy ones, and drops would rise |
| **If it gains, and the paths are over 90% full without it** | Waiting cannot make room there, and the move does |

At first each ToR had to be overfull by itself. A ring then took no port from light pairs, as a receiver with no room and no load is not overfull. A fabric that is overfull as a whole now admits any move that gains.

# Searching for traffic that the planner handles badly

## Problem

The planner of 0.3.0 was tuned on a few clean hot pairs, and lost to plain rotors on other traffic. Any fixed list of
workloads would only move that blind spot.

## Design

Seeds draw small fabrics, since a fault of the planner needs more peers than ports, not many ToRs. The largest have 96, which is
more peers than a report lists. The load is drawn from 0.3 to 1.3 of what a ToR can send, because light traffic drops nothing under
any wiring. A seed costs about 1.4 core-seconds.

The strongest rival is the wiring that never moves. It is an exact maximum-weight b-matching, on worths rounded to 100 levels,
in which a pair's k-th circuit is worth the bytes that it would carry once lit. A bipartite graph can always be coloured with as
many spines as its highest degree, so no circuit is lost in assigning them. It maximises bytes on circuits, which is not always
the fewest drops, and it treats a flow as a steady stream.

That rival knows the future. To keep the contest one that a reactive planner can win, every kind of traffic begins at time 0, so both pay the
first dark time, and a trace lasts at least eight dark times. Hot pairs that begin later are still lit ahead; `--no-foresight` removes that.

## What it found in 0.3.0

Of seeds 1 to 48, `adaptive` was behind the fixed wiring in 13, behind `greedy` in 3, and behind `none` in none. I had expected
`none` to win often, but it keeps the same spines and merely leaves them dark, so it is a far weaker rival than 48 rotors.

| Seed | Traffic | `adaptive` | Fixed wiring |
|---|---|---|---|
| 47 | 31 peers of 0.46 links | 32% dropped, nothing lit | 18% |
| 12 | Two sets of pairs with a period of 9 ms | 30% dropped, 48,712 circuits lit | 15%, with 390 |
| 48 | A collective in groups of 19 | 1,185 ms at p50 | 341 ms |

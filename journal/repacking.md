# Repacking along long paths

## Problem

See [bug 430](bugs/430-steady-traffic-drops-beside-dark-ports.md). Chains of three shifts suit demand that moves, as a port soon comes free. Steady demand that needs every port never frees one.

## The search

| Option | Result |
|---|---|
| A deeper chain search | Not built. It is depth first over every spine, so it cannot reach the hundreds of shifts that a large fabric needs |
| Colouring the whole demand afresh | Not built. It moves nearly every circuit, and knows no pins |
| One path that alternates between two spines | Always works for one-way circuits with nothing locked. With 5% of the circuits pinned and every port needed, two of four seeds were left with 2 and 3 needs |
| **That, and detours at random places if every path is blocked** | All four were met |

Starting on a spine with room at neither end was my first cure for pins. It gives only as many choices as there are spines, and each needs two unblocked paths. A detour anywhere along the path gives hundreds.

## When it pays

A move may take as much traffic dark as its pair has gone without, as in the ski-rental problem. By that rule alone, a path of 4,000 circuits would wait for 48 s. So the allowance doubles every four
flight times while the pair's traffic is dropped. A pair that drops nothing evicts nothing, and stops searching after 20 flight times, so that a fabric which loses nothing comes to rest.

The first version also took the idle circuits that a paused ring keeps. It now leaves them by the auction's rule.

| 512 ToRs, rehearsed for 1.5 s, one seed | Before | With the repacker |
|---|---|---|
| `squeeze`: p99 ms; moves a need | 12.42; 1.150 | The same |
| `overload`: direct share; bytes dropped | 0.821; 24 MB | The same, within 0.001 |

## Stages

A move of more than 128 shifts, or more than `dark_ports_percent` allows, is cut, which leaves one circuit displaced. No plan has to be remembered: the rest of the path is that circuit's shortest way, so
its own repacking goes on from there, even under a new leader.

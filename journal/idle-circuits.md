# Releasing idle circuits ahead of time, or on request

## Problem

Taking a port from an idle circuit costs a round trip between the switch and that circuit's sender. A port that is
already free needs none. But an idle circuit left up serves its pair at once if the traffic returns.

## Measured

Rehearsals at 512 ToRs, 2 s, one seed, with 100 µs a hop.

| Workload | Released after | p50 ms | p99 ms | p99.9 ms | Direct share |
|---|---|---|---|---|---|
| `drift` | Never | 11.91 | 12.37 | 12.47 | 0.9321 |
| | 5 ms | 11.81 | 12.26 | 12.44 | 0.9321 |
| | At once | 11.79 | 12.21 | 12.61 | 0.9321 |
| `squeeze` | Never | 12.03 | 12.87 | 14.68 | 0.9420 |
| | At once | 11.90 | 12.93 | 18.67 | 0.9420 |

The gain is a little over half the round trip, since many ports are wanted again at the instant they fall idle. It
buys no direct share, adds a logged change for most circuits, and would cost a dark time to any pair that pauses for
longer than the setting. So `idle_release_us` is off by default. It should gain more where a hop is slower than here.

## Circuits that are not lit yet

On `bursts`, releasing at once cut circuits lit per need from 2.27 to 1.10 at the same direct share, because a
circuit planned for a burst was disconnected before it lit. That part is now always on. It has one victim, a pair
that bursts again and again and would never get its circuit, so each sender remembers its last eight such pairs and
leaves their circuits up. That gives 1.13.

## Sweeps

Live, the round trip costs more than its 0.2 ms. Each release is two messages and two wake-ups, spread over time, so
nothing shares them. On separate machines it was 0.8 to 2.4 ms of every move ([scale](scale.md)). Yet releasing every idle
circuit at once hurts any pair that pauses. The third design takes from both: idle circuits go together every 5 ms, and
the list of pairs that come back, now 32 long, protects lit circuits too.

| Live, 4,096 ToRs, four runs in turn | On request | Sweeps |
|---|---|---|
| `drift` p99 ms | 15.1, 15.0, 15.7, 14.9 | 14.9, 15.0, 14.5, 14.5 |
| `squeeze` p99 ms | 22.4, 22.2, 27.9, 21.2 | 22.4, 21.5, 20.7, 21.1 |
| Cores | | 1.4 fewer |

The gain in p99 is hardly above the noise; the cores and the separate machines decided it. In rehearsal, sweeps cost 0.2 of
a point of direct share on traffic that recurs (ProjecToR's skew: 0.9341 to 0.9323), since a pair must come back once
before it is known to. With hops of 1 ms they gain 0.2 to 0.3.

The first version swept whenever a circuit was idle. It emptied a fabric whose traffic had ended, which two end-to-end tests
noticed and an operator would have too. A sweep only helps later moves, so it now needs other circuits to be moving. It is also
bounded, to a quarter of a circuit for each ToR, because after a `shift` all 24,000 fall idle together.

## Once mirrors turn ahead of the commit

A move onto ports that are free in the committed wiring is 3.5 ms quicker on the far network than one that evicts. So `drift`'s p99
is set by whether 99% of needs find such ports. Rehearsed at 4,096 ToRs, each row adding to the one before:

| Change | p99 ms |
|---|---|
| Prefer empty ports to idle circuits | 18.3 |
| Pass over ports emptied in the last 3 to 6 ms, which the switch does not yet hold as free | 18.2 |
| Keep a circuit only for a pair that came back within ten flight times | 18.1 |
| Report a falling rate at its second read, and do not take a pair that shrinks in steps for one that came back | 16.6 |
| Sweep every 2 ms, not 5. Every 1 ms gave the same | 16.1 |
| Pass ports over for 4.5 to 9 ms | 15.3 |

I guessed wrong three times before looking at how long circuits really outlived their traffic: 19% did so by over 20 ms. A pair
that ended between two counter reads was reported at part of its rate. The rest of the fall changed no circuit count, so it was no news.

I also expected to gain by steering quiet ToRs to the high spines, to keep the low ones free for busy ones. In a model of ports alone, none
of nine such rules beat the lowest free spine by more than 0.04% of needs, and several doubled the misses. In that model 22 to 31% of
`squeeze`'s needs and 36% of `shift`'s must evict or shift under any rule, so their p99 always includes the commit.

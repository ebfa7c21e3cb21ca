# The data-plane model

## The problem

`drift` at 4,096 ToRs is 6 Pb/s between about 50,000 pairs, with some 400,000 rows starting or ending each second.
The same code has to carry it live, through real switch processes, and in rehearsal, in exact bytes, for about four
cores. So frames are batched, once in 10 ms. That is as long as a circuit is dark, and nearly every difficulty below
comes from it: a relay or a receiver learns of traffic only after the event that caused it is over.

Figures are from a 32-core machine shared with compilers, at load averages of 20 to 85, one run each. Shares of a
profile are steadier than the times.

## Arrivals: whole steps for a ToR

The first plan sent each pair's runs on its own timer, heavy pairs more often than light ones. It was dropped on
paper: light runs would reach a ToR after it had settled the time they belong to, and look like bursts. Instead a step
covers all of a ToR's pairs, so runs need no times of their own, and a ToR's clock is simply the end of its last step.
A large change of rate ends the step and is followed by a short one. Detection takes 0.05 ms of trace time, and up
to 0.25 ms more in the feeder's batch. That used the trace's true rates, and gave way to [counter reads](counter-reads.md).

The price is that a circuit released under load loses the step in progress. Steps of 10 ms would be cheaper, but
would lengthen a 10 ms dark time by half on average, mostly for the baselines; 5 ms was chosen. It was not measured
at other lengths.

## Receivers: charging rounds

A token bucket deep enough to forgive a stalled process would also forgive a real incast of that length. So a frame
names the period in which it was sent, and the receiver keeps a book of each period.

| Version | Result |
|---|---|
| A frame belongs to the round of its midpoint, and may borrow from the round before | At 83% load, 75 MB of 894 GB dropped. A 30 ms incast got 13.3 GB through rotors that carry 10.8. A permutation got 0.487 of rotor capacity, against a closed form of 0.508 |
| A frame says how it divides between two rounds; no borrowing; first hops are not charged to the relay's downlinks | No drops at 83%; the permutation within 0.01 |

The 75 MB turned up in the test for a stalled feeder, and the stall was the first suspect. By arithmetic it was the
end of the trace, where a short last frame and a whole one share a round.

## Relays: predict, then correct

Transit outranks a ToR's own traffic, but arrives a period or more late. Charging only what has arrived lets every
source use its whole uplink through an all-at-once rollout. Charging each source for its own extra hops is exact when
all ToRs are equally loaded, and halves a lone pair's rate. Neither was built. A ToR takes the other ToRs of its host as
a sample of the fabric, expects to relay what they send to relays, and corrects that by the frames that really come.

A ring of 8 ToRs, each sending four hops on, was the hard case. The closed form is a quarter of a link each.

| Version | Delivered, of the closed form |
|---|---|
| Every static frame charged to the ToR that it reaches | 0.15 |
| Relays keep a separate book, with six periods of slack | 0.84 at two ToRs a host; 1.01 to 1.05 at one, four or eight |
| The prediction's weight capped at half the capacity for each neighbour | 1.01 to 1.05 at every size |

The collapse was a priority inversion: first hops come soonest and filled each round, so the transit that should have
outranked them was dropped, and the sources were slowed for it as well. At two ToRs a host, the first to send predicted
the other's capacity away. Before the last change, uniform overload on 4 static spines, at 16, 64 and 1,024 ToRs, gave
1.00 to 1.06 of capacity over mean hops. The excess is the overshoot at the start.

On 0.7 s of `squeeze` the default planner then dropped nothing, all-at-once rollout 8.9 TB, and `none` 68 TB.

## Spread traffic

The plan was a dense array of ToRs in each host's message to each rotor. But every ToR receives the same share, and
nothing counts deliveries by ToR, so one number for each host and round does, and the switch's work is by hosts.

## Flows with no duration

Back-pressure from a receiver would come 20 ms after an incast of 2 MB flows was over. So the receiver runs a second
processor-sharing queue on notes of the flows' starts, a little in the past, and a flow ends when both ends are done.
Sources are not slowed, which the manual lists among the model's limits.

## Cost

| Change | Why |
|---|---|
| The slice of work in one tick grows with the backlog | With a fixed slice, loaded live hosts fell ever further behind. Rehearsal could not show it, since ticks take no time there |
| Tiny pairs gather for eight periods | They are two thirds of the pairs and 1% of the bytes, and each cost up to three rotor frames a period |
| Books laid out by round; the next ToR's state prefetched; small runs joined | Together, 6.8 to 4.3 s of CPU for each second of `drift`, in rehearsal on one thread |
| Steady runs joined; the feeder's two heaps replaced | The heaps' cache misses were about 5% of a rehearsal. The total stayed at 4.5 s, within the noise |
| Acknowledgements every 5 ms; rotor messages every other period from 16 hosts | Live, a message costs about 20 µs whatever it holds |

The estimate on paper was 2 to 3 s, from instruction counts. What it missed is that a ToR's 3 KB of state leaves the
cache between one step and the next. One call of `advance()` takes 131 µs at p90 and 184 µs at p99 on `drift`, leaving
out calls under 3 µs.

## Probes

Retries first left by each static uplink in turn, then took the shortest way. With 4 static spines, all those routes
crossed one dead spine for at least 13 of 63 destinations. A retry now goes by way of another ToR.

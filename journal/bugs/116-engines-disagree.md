# 116. The rate model and the packet engine disagree (open)

**Found by** a model that tested rehearsal. The manual knew of the misses on random fabrics.

**How it showed.** `crosscheck` disagreed on over four in ten incasts, fan-outs, groups and chains. On one fabric the packets' own answer moved by 46% with the order of the rows.

**The packet engine is mended.** Rows that began together started in the order of the file, which also picked each row's first turn. Idle static uplinks took turns, and could stay in step
with streams of equal rates, so that every packet got its direct link. Such rows are now sorted, and an idle static uplink is drawn by lot. Sorting alone would have made one lucky order the only answer.
`GivesTheSameAnswerForRowsInAnyOrder` in `tests/packet/engine_test.cpp` holds it. Of 1,200 random fabrics, 19 now miss, where 18 did.

**The model is closer, but not close.** On the same 434 inputs:

| | Disagree | In completion time, drops or delivered bytes | Completion | Drops | Delivered |
|---|---|---|---|---|---|
| Release 0.5.0 | 204 | 67 | 44 | 27 | 3 |
| [Flows served from what their sources sent](../flows-at-the-receiver.md) | 196 | 47 | 30 | 23 | 1 |

A second design counted flows that a receiver's servers hold back under the paths that their source chose, and not under those with room. On 306 of the inputs both disagreed on 138,
and it missed the rotors' total on 69 against 62. It was dropped.

**Third design.** The commonest cause was that a flow's packets take a static uplink while the rotors are dark, which is 12% of the time. Sources now do so too. A receiver that holds flows back
counts them under the paths of an even sender, and no longer as if all its links were full. On 400 seeds that had not been looked at, with the other fixes of that day:

| | Disagree | In completion time, drops or delivered bytes | Rotors' total | Static | Circuits |
|---|---|---|---|---|---|
| Before | 180 | 50 | 81 | 117 | 33 |
| After | 153 | 42 | 37 | 86 | 25 |

**Fourth design: cause by cause.** Listing each flow's time in both engines showed that packets starved some flows: one of 23 MB took 66 ms, beside one of 468 MB that took 64.
Each step was measured on the same 400 seeds, with the steps before it:

| Change | Disagree | In completion time, drops or delivered bytes |
|---|---|---|
| None | 158 | 47 |
| Packets: grants leave room for streams, and a circuit's are for its own pair | 155 | 42 |
| Model: flows pass a rotor relay no faster than its link onward. A source may have two links to a relay that has one to the receiver. Packets: a source that is behind yields later to a full queue | 132 | 35 |
| Packets: a flow's last bytes stop waiting for their own slots once transit has taken those | 130 | 29 |
| The same, without yielding later | 138 | 34 |
| Model: flows leave their turns at a static uplink to other queues while its route is full | 128 | 23 |

Each change to the packet engine has a test in which equal flows ended far apart, or a small one starved, with no reference to the model. Then, on 400 seeds that had not been looked at:

| | Disagree | In completion time, drops or delivered bytes | Completion | Drops | Delivered |
|---|---|---|---|---|---|
| Before | 160 | 55 | 21 | 38 | 6 |
| The old model against the new packet engine | 155 | 47 | 10 | 38 | 6 |
| After | 133 | 37 | 2 | 35 | 6 |

**What failed.**

- Yielded static turns were first also offered to the same flow as spare room. That made 143 disagree.
- A stream sends less to the relays of the slot in which its own link is lit, so the others overflow first. Playing short cycles slot by slot, as for sparse rotors, moved one input's drops
  from 0.9% to 2.8%, where packets drop 3.5%. But 22 of the 1,200 random fabrics then missed, against 15, some with false drops. It was undone.

**What is left,** of those 133.

- 35 miss in drops, 33 of them too low. In 25, streams share links with flows; by reading, packets of streams take the uplinks that flows have yielded, which lead to the full relays. The other 10 have only streams; those that were looked at had nearly full relays, as above.
- 2 miss in completion time. One known cause: a source is not told that a receiver's servers hold its flow back, so its other flows get its own servers too soon.
- 96 miss only in the split between paths. In 57, servers are the limit: packets then take whichever uplink is free, and leave circuits and direct slots idle. The model fills those first.
  A path with 1 to 5% of the bytes must be within 5% of itself, which is finer than these rules.
- Above 128 ToRs, and during an outage, flows are not held to each rotor relay's link.

**Tests.** In `tests/e2e/test_crosscheck.py`, `test_flows_into_slow_servers_take_the_same_paths_in_both_engines` and `test_a_flow_from_slow_servers_takes_static_spines_while_rotors_are_dark` now pass, and
so do `test_flows_leave_a_full_static_route_to_others`, `LoneFlow.AtUnevenSizesTakesAsLongAsItsPacketsDo` and three `Incast` tests of the packet engine. Of ten seeds of the first, six missed before and one after; it runs three of those six.
`test_flows_from_slow_servers_leave_as_much_to_circuits_in_both_engines` and `test_streams_among_flows_drop_as_much_in_both_engines` are expected to fail. `AtUnevenSizesDeliversWhatPacketsDo` bounds the gap for streams.

## The verdict of `compare`

Four designs had brought the model closer, and none made it right. So the ranking now allows for the error, and the disagreement itself stays open.

**Measuring it.** I had expected gaps of a few percent to be in doubt. `bench/model_error.py` ranks three splits of the spines with both engines. On its first 400 seeds, packets reversed
112 of the 1,207 gaps in drops that `compare` took as clear, 42 of 1,162 in completion, and 56 of 1,164 in queueing. The widest were 27% against 66% dropped, and 73 against 410 ms.
All the very wide ones had a buffer of a few slots, or of under half a rotor cycle: the model then limits the rotors' rate by a mean wait, and packets by what happens to be queued.
With room in the buffer, five seeds of 338 had a reversed gap in drops beyond 2.5 points or four times, and two in completion beyond 12%.

| Option | Result |
|---|---|
| One margin that covers every reversal | 39 points of drops, and five times the completion. Nothing would ever be best |
| Packets only where the gap is within the margin | Cheaper, but the model is sometimes sure and wrong: 9% against 1.7% dropped, where packets had none against 0.16% |
| Packets whenever they take under about half a minute, and otherwise two sets of margins | Chosen |
| A gap in doubt simply counts as no gap | The next measure then picks a winner, which may be the one that drops more. So the one that a doubtful gap favours cannot lose by a slighter measure |

On 400 other seeds, the margins alone left out the best candidate 11 times, and named a single one 123 times; 0.6.0's margins had named one for 323 of the first 400. `compare` itself plays packets on all of these, so
the margins decide only for large traces, runs with faults, and `report`. There they are assumed and not measured, as the packet engine stops at 256 ToRs.

Packets run on the circuits that the rehearsal lit. A planner that had seen the packets' queues might have lit others.

**Tests.** `test_packets_settle_what_the_rate_model_has_in_the_wrong_order`, and the last three of `tests/results/ranking_test.cpp`.

## Gaps that the model hides

With relays, the margins left out the best candidate on 9 of 248 seeds. I had expected reversed gaps, but in six a slighter measure had decided, after the model had shown no clear gap in a graver one.
Two more had a small buffer, and drops of 66% that packets put at 15%.

| On those 248 | Wrong | Name a single candidate |
|---|---|---|
| As it was | 9 | 76 |
| Nothing slighter decides while the winner drops anything | 8 | 62 |
| The same, or has flows | 5 | 57 |
| Between different static or rotor spines, all of the winner's graver figures must be next to nothing, and no buffer small | 1 | 53 |

The last was chosen, with margins of 5 points for drops and 20% for completion. Policies on one fabric are ranked as before. On 400 fresh seeds, 3 verdicts were still wrong, where 11 had been, and 51 named a single candidate, where 123 had.
All three were decided by drops, two of them by none against under 0.2%. So between different spines that margin is now 0.5 points, and at most 25. That mends two.
On seed 1115, queueing then decides for a candidate that drops nothing in the model, and 3% in packets. No margin short of always tying covers that. Of 120 more fresh seeds none was wrong, but only 4 named a single candidate.

Playing 100 million packets for each candidate took over a minute on one core, for a trace of 0.1 s. That is now the limit for all candidates together.
[Relays](../relays-over-circuits.md#the-two-engines) have made the split between paths agree less often: on 17 of 100 fresh seeds, against 40 for 0.6.0.

## Fifth design: the same rules for relays

Both engines' rates were listed for each pair and millisecond, with the link model's own answer beside the final count. I had expected the model to lend too little, as it offers half of a ToR's spare rotors in each of three rounds.
Six rounds, or four fifths, changed nothing. Most faults were in the packet engine, which did not keep to the order of paths in the manual.

These are the 130 seeds from 2000. The gap is the sum of all paths' and drops' differences, in percent of the bytes, averaged by square roots. Each row includes those above it.

| Change | Agree | In delivered bytes, drops and completion | Gap |
|---|---|---|---|
| None, on the first 100 seeds | 15 | 70 | |
| Packets: one that took a first hop takes a last one too. Before, two packets took one hop each, and both counted as relayed. A meter of a receiver's downlinks says when they are full. Model: a receiver that lags no longer recounts first hops as rotor bytes. Both: [730](730-relays-pushed-out-more-than-they-carried.md) | 32 | 92 | 6.7 |
| Model: flows that fill a receiver's rotors go on to its static downlinks | 34 | 92 | 6.1 |
| Packets wait a slot for their circuits, not a cycle. With a small buffer they had dropped 49% beside idle uplinks, where the model dropped 26% | 36 | 100 | 5.5 |
| Packets of flows that servers hold back fill their circuits first, and last hops no longer push a pair off its own | 38 | 102 | 4.0 |
| Such flows keep their own slots too. The model shares a source's servers by what each flow's paths carry | 39 | 97 | 3.7 |

**What failed.**

- An equal share of the servers, counting circuits, left them idle where some flows had no path for theirs. Flows ended up to 32% later than packets.
- Counting all of the static downlinks as usable made a large incast 1.3% slower than its closed form. Nine tenths does not.
- Never recounting a held-back flow's paths took an incast's circuits from 48% to 22%. Holding back flows of 2 ms at their sources gained nothing.
- Neither did counting circuits against a receiver's servers, or refusing first hops toward slow servers.

**Result.** On 100 fresh seeds, from 3000, 30 agree, against 42 for 0.6.0. In delivered bytes, drops and completion 75 do, against 73, and the gap is 4.1 against 4.8.
So the engines are closer than they were, and still agree less often: relayed bytes miss on 43 seeds. They are what every other path leaves, mostly 1 to 8% of all, and must be within 5% of themselves.
The misses that were traced each had another cause, such as a flow that ends 2 ms sooner and frees its circuit.

The widest gaps have small buffers and long rotor cycles. The model caps a source's rotors by its own buffer, though relayed bytes wait in other ToRs'. Completion was then off by up to 127%, and by 139% in 0.6.0.

**Tests.** `OrderOfPaths.*` and `CircuitRelays.AFlowTakesWhatOthersLeaveOfItsServers`.

## Sixth attempt: rule by rule, and not kept

[The patch](../paths/closer-engines.patch) has each trial behind the variable in brackets. These are the 150 seeds from 3000, whose misses suggested the trials, so none is fresh. 0.6.0's 42% would be 63.

| | Change | On top of | Agree | In delivered bytes, drops and completion |
|---|---|---|---|---|
| 0 | None | | 46 | 111 |
| 1 | A backlog gets only what its pair's streams leave of its circuits, not all of them (`A`). With a first fix of bug 732 | 0 | 49 | 114 |
| | Rotors that refused flows leave idle count as spare (`B=1`) | 1 | 49 | 114 |
| | A receiver is sent relayed bytes until it is full, not nine tenths (`FD=1`) | 1 | 47 | 112 |
| | Far ends lend all their spare rotors (`LEND=1`) | 1 | 49 | 113 |
| | They lend three times as much of their static uplinks (`SH=1`) | 1 | 48 | 112 |
| 2 | A backlog that is leaving anyway takes first hops too (`C=1`) | 1 | 50 | 114 |
| 3 | Flows that servers hold back are allotted their paths again (`E`). Packets wait for servers in a queue for each destination | 2 | 51 | 114 |
| | A small buffer does not cap the rotors (`BC=100`) | 3 | 52 | 115 |
| | Packets of flows take no first hop while a rotor is idle (`PC=1`) | 3 | 51 | 114 |
| | Flows that a receiver holds back keep their own slots, in both engines (`PB=1`) | 3 | 51 | 114 |
| | Flows' first hops may displace their own rotor bytes, at a receiver under nine tenths full (`G=1`) | 3 | 54 | 115 |

The model mostly relays less than packets, so I expected lending more to help. It did not. On seed 3073 packets relay five times as much and deliver no more: a first hop takes the place of the same pair's rotor bytes.
The last row copies that, and gains most. The best is 36%, and none of it was checked on fresh seeds or against the manual's gains, so it stayed a patch.

## Seventh attempt: the same on fresh seeds

| The 200 seeds from 5000 | Agree | In delivered bytes, drops and completion |
|---|---|---|
| 0.6.0 | 79 | 140 |
| Before | 58 | 146 |
| Rows 1 to 3 | 64 | 149 |
| And the last row | 58 | 151 |

So the row that gained most was fitted to its seeds. Row 3 is now in, and row 1 for flows. For streams, rows 1 and 2 each raised the drops of `drift` beside a packet network by 3 to 6% on one seed, and were left out.

Relayed bytes miss on 91 of those seeds, and are the only miss on 20. That path did not exist in 0.6.0, and without its margin 84 would agree. They are too low twice as often as too high.
No other path errs mostly one way, for streams, flows or both, in incasts, fan-outs or groups.

## Eighth attempt: grouping by cause

Of the 100 seeds from 3000, 24 miss in drops, delivered bytes or completion time. The fifteen with the widest gaps fall into these groups, by their settings and their bytes on each path. Only the last was traced.

| Likely cause | Seeds | Widest gap |
|---|---|---|
| A buffer of less than half a rotor cycle. The model caps all of a source's rotors by it, though first hops wait at other ToRs | 3026, 3051, 3058, 3075, 3084 | 28% dropped, against 9% |
| A receiver's servers are full. The model then uses circuits or rotors more than packets do | 3023, 3024 | 13% against 16% |
| Flows into one receiver, or beside streams, share their paths otherwise | 3016, 3041, 3063, 3088, 3089, 3097 | A median 20% off |
| One rotor, overloaded, with streams alone | 3018, 3070 | 29% against 22% |
| Streams pause after their own slots ([3087](3087-a-busy-group-dropped-only-by-packets.md)) | Larger groups than these seeds draw | Nothing against 12% |

That last one is mended above 16 ToRs, as are [thin pairs](3132-thin-pairs-dropped-at-idle-relays.md) and losses that outlasted their load above 128. With a first form of those fixes, the count stayed at 24.
The first group is next: only direct bytes and transit should count against a ToR's buffer. That was not tried.

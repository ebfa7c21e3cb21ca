# 732. Streams beside flows can drop more with relays on (open)

**Found by** rehearsing 80 fresh mixes of `bench/search`, from seed 7000, with relays and without, after the fixes of [730](730-relays-pushed-out-more-than-they-carried.md) and 731.
Relays lowered the mean dropped share from 4.5% to 3.8%. But three mixes dropped over 0.1 points more, and one dropped where it had not. Each has a collective of flows beside streams.

| Seed | Relays off | On | Off, on the circuits that were planned with them on |
|---|---|---|---|
| 7058 | 0 | 0.061% | 0.016% |
| 7000 | 0.13% | 0.33% | 0.10% |
| 7030 | 0.50% | 0.69% | 0.72% |
| 7071 | 5.38% | 5.87% | 5.63% |

So part of it is that the planner lights other circuits. On 7058 a source's buffer is full for 100 ms, near the collective's end.

**A wrong guess** was that flows' ways over rotors push streams out. Forbidding those changed nothing.

**One cause was in the rate model.** On 7058 at a fortieth of the speed, it dropped 11.8 MB, and packets none. The model gives a part of spread traffic to static uplinks beforehand, and took that back only if rotors were idle.
Beside a flow they never are: a flow had 110 Gb/s of them, and each dropping stream about 4. Such a stream now gets its full turn. Giving it that against other streams too delivered 5% more than packets on one fabric.

| Relays off; on | Before | After |
|---|---|---|
| 7058 | 0; 0.061% | 0; 0 |
| 7000 | 0.13%; 0.33% | 0.044%; 0.028% |
| 9042, fresh | 0.89%; 0.41% | 0.22%; 0.098% |

Of 80 fresh mixes from 9000, ten have streams beside flows. None drops over 0.1 points more with relays, before or after.

**What is left.** Each of the other two was rehearsed with five dark times, from 90 to 110% of its own. Drops in percent:

| Seed | Relays off | On |
|---|---|---|
| 7030 | 0.50 to 0.72 | 0.59 to 0.60 |
| 7071 | 5.06 to 5.25 | 5.18 to 5.88 |

On 7030 the gap is within what such a change does, and it goes if no fillers are lit. On 7071, whose dark time is 133 ms, it is real, and has two causes.

- At a side that is short of room, a need waits as if it took a circuit that relays, even for empty ports (`Ledger::wait_to_connect`). Circuits then carry 4% less. Without that wait, a third of the gap went.
- Flows do not wait for a long stretch, so their rates follow up to 20 ms late, and the setting moves the stretches' ends. With no circuits at all, 9.6% dropped with it on and 7.8% with it off. If flows wait, both drop 10.3%, but a ToR's agent would then see its flows that late.
  With sixteen times the work, and circuits, the drops are 6.99% and 6.93%.

More work is no cure in general. On 7030 without circuits, unlimited work took drops from 11% to 4%, and packets drop 14%. Keeping turns for streams that the model has not yet heard of changed nothing.

After the fix of [2508](2508-short-flows-stalled-for-a-stretch.md), seed 7071 drops 6.52% with relays off and 6.57% with them on, both nearer to what sixteen times the work gave. The first cause is untouched.

**Tests.** `test_a_background_that_fits_beside_a_collective_drops_nothing`, and `test_relays_add_no_drops_to_an_overload_on_slow_switches`.

**Still open.** Of 223 mixes from seed 7000 on, four drop over 0.1 points more with relays. Drops in percent:

| Seed | Relays off | On | On, on the circuits that were planned with them off | Gap, over five dark times |
|---|---|---|---|---|
| 7085 | 14.84 | 15.00 | 15.06 | 0.08 to 0.17 |
| 7129 | 4.32 | 4.48 | 4.49 | 0.12 to 0.19 |
| 7147 | 9.03 | 9.17 | 9.17 | 0.03 to 0.14 |
| 7176 | 7.71 | 7.85 | 7.58 | -0.09 to 0.15 |

`test_relays_add_no_drops_to_an_overloaded_mix` holds 7129, and is expected to fail. Its gap stays on the same circuits, so it does not come from the planner's wait. Only that of 7176 comes from planning, and another dark time reverses it. So no test shows the first cause by itself.

**By packets, relays add no drops to 7129.** It was played at a tenth of the speed, with 6 MiB buffers, on the circuits that were planned with relays off:

| Dropped, GB | Relays off | On |
|---|---|---|
| The rate model | 5.35 | 5.51 |
| Packets | 6.09 | 6.04 |

So the rule for relaying is sound there, and the gap is the rate model's. With relays on, it sends 0.3 GB less over rotors and 0.17 GB over circuits, where packets keep their rotors' share.
Both its figures are too low, by far more than they differ, as in bug 116. Closing the gap by giving that room back would take the model further from packets, so it was left.

# A fabric to recommend

## The problem

The default mix, of 16 static, 32 rotor and 16 demand-aware spines, carries up to 31% less than one with 48 rotors. An earlier study with a linear program found two causes.
Static paths take several hops, so those spines carry little. And ports that no pair has earned are dark when a load begins.

## The choice

The defaults stay, since [lit ports surprise an operator](fillers.md#resting-on-fillers). `examples/recommended.toml` has 4, 44 and 16 spines, and `fill_from_percent = 0`.
That study chose the counts: with no static spines, the p99 retarget time of `squeeze` rose from 13 to 42 ms.

The aim was 95% of what 16 static spines and 48 rotors carry on five shapes, and 135% on `drift`. These are by the fast engine at 512 ToRs, on seed 5107, which had not been used before.

| | `shift` | `alltoall` | `uniform` | `fanin` | `fanout` | `drift` | `squeeze` |
|---|---|---|---|---|---|---|---|
| Of 16 static and 48 rotors, % | **94.6** | 103 | 96 | 127 | 99 | 137 | 126 |
| Of 64 rotors, % | 78 | 92 | 85 | 95 | 102 | 120 | 114 |

`shift` misses by less than the search's own step of 1%. On seed 9201 it has 95.8%. It is limited by the dark time in which all heavy pairs move at once. [Moving them in waves](waves.md) later took it to 105%.

With example prices, the recommended fabric costs 14% more than 64 rotors, and so wins for the money only on `drift`. The electrical network loses by far, but that follows from the prices: a link of it takes three switch ports at 600, where a rotor takes one at 150.

## A lit start was slow to rehearse

The fast engine gave such a fabric ten idle minutes to light its ports, in which the planner looked for free ones every 6 ms. The study measured 12 s for a rehearsal that needed 0.12. It now gets what the full engine allows, rounded up to a second.

## Faults, drains and duplex links

By the full engine at 512 ToRs, for a second at the trace's own load, with the event at 200 ms. Each row ran on `drift`, on `drift` with duplex links, and on `uniform`. No run broke a promise or cut a pair off.

| Event | Most that was dropped | A drain was done after |
|---|---|---|
| A drain of a static spine, a rotor or a demand-aware spine | Nothing | 313 to 393 ms |
| A drain of a ToR | Nothing | 342 to 344 ms, but 845 on one-way `drift`, after the traffic had ended |
| The leader or a static spine is killed | Nothing | |
| A rotor is killed | 0.002% | |
| A demand-aware spine is killed | 0.05% | |

With duplex links, more than 1% of `drift`'s needs are never met, as its traffic is one-way and each link takes a port at both ends.
None of this was tried near the fabric's limit, where a lost static spine is a quarter of them.

### Near the limit

A model that had not built it tried 96 ToRs at 90% of the load carried, for a second, in the full engine: `drift`, and `drift` and `uniform` with duplex links. Each had twelve events at 100 ms.
They were drains of each kind of spine, of three static spines together, of a ToR and of a port, and kills of the leader, each kind of spine, a port and a host. No run broke a promise.

| Event | Result |
|---|---|
| A drain of a spine or a ToR | None was done before it was taken back, at 900 ms. Three static spines went once the traffic had ended |
| The same, under `uniform` | The three static spines cost 0.03% of the bytes, and the ToR 0.003%, within 60 ms each. That is as a failed trial would, but was not traced |
| A drain of a port | Done after 333 ms under `drift`, and waits under `uniform` |
| A killed static spine, rotor or demand-aware spine | At most 0.004, 0.11 and 0.04% more is dropped |
| A killed leader or port | Under 0.0001% more |

## A day of records

The manual tells a buyer to start from this fabric, and to compare it with rotors alone. By extrapolation, searching a day at 256 ToRs took some 15,000 core-seconds for each, nearly all of it in the planner.
These are the core-seconds for two minutes of records, one run each. The drops were the same after each change.

| Fabric | Cause | At its load | At twice | At three times |
|---|---|---|---|---|
| 64 rotors | It surveyed the relays for pairs that need circuits, with no spine to give them one | 1.66 to 0.12 | 1.46 to 0.22 | 2.14 to 0.43 |
| Recommended | Every pass of the fillers looked for doubled ones at every side. Now only where a side's have changed, and in each review | 1.59 to 0.59 | 2.64 to 1.85 | 2.35 to 1.73 |

I also weighed longer pauses between idle passes. A stage comes about ten times a second, so that would have gained less, and lit freed ports later.

**What stands in the way.** Near its limit the recommended fabric costs 15 core-milliseconds for each second, and 60% of that is the same survey. It rests 64 times as long as it works, so a cheaper survey would only run more often.
To run it less would leave a full relay unnoticed for longer in a real cluster.

A buyer's whole path, on a day of seed 7672 at 256 ToRs, took 3,020 core-seconds and 274 MiB on four threads of a loaded machine. It imported 3 million of nfdump's records in 4 s, and priced a fabric with three classes, an electrical one and 64 rotors.
The recommended fabric's day was not searched. Six slices of it cost 4, 9 and 12 core-milliseconds a second at 1, 2 and 2.6 times, which suggests about 10,000 core-seconds.

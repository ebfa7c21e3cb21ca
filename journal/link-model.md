# Capacity from every link

The first part tells of a model in each host, for small fabrics. [The second](#one-model-at-every-size) replaced it.

## The problem

The rate model pooled each ToR's rotor and static uplinks, and guessed its transit from the other ToRs of its host. Against
the packet engine that was wrong in both directions.

| Traffic | Packets | Pooled model | Why |
|---|---|---|---|
| Each of 16 ToRs sends 90 Gb/s over its own link of a ring | No drops | 22% dropped | Every static byte paid the mean number of hops |
| Half of 65 ToRs send at 75% of their rotors | No drops | 5.24 GB dropped | Idle ToRs relay twice as much as busy ones, which a pool cannot show |
| ToRs 0 and 1 exchange 672 Gb/s | No drops | 1.47 GB dropped; none for 0 and 5 | Each took the other for a sample of the fabric |
| 128 flows of 100 MB at once | 0.29 ms | 0.15 to 0.19 ms | A flow was over before its neighbours' steps saw it |
| Two senders fill 91% of a receiver's rotors, at 64 ToRs, through one move | 580 MB dropped | 170 MB, or none 5 ms later | 64 slots serve 63 peers. The relay with two slots in and one out overflows. Receivers also averaged over a frame |

The last had been taken to be 139 MB, the figure of the same model at a finer frame. Nobody had asked the packets.

## Options

Frames reach a relay 10 to 60 ms after their bytes were sent, and real transit is felt at once. So some bookkeeping must outrun them.

| Option | Verdict |
|---|---|
| Send at once, and charge each link when the frames come | On paper: a permutation's transit finds every link full of first hops, so nothing is delivered, where half should be |
| Tell each relay the rates that pass it, and iterate live | On paper: one round takes a step of 5 ms, a ring needs dozens, and traces for the packet engine last 40 ms |
| One switch solves, and sends the answer back | On paper: a second hop, a format for the answer, and a state to lose with that switch |
| **Each host hears all steps, solves the whole fabric, and settles its queues a few ms late** | Built. No bytes depend on the news, so lost news only makes the fabric seem emptier |

The model never extrapolates: it waits for every ToR that said another step would follow, for at most 100 ms. Holding the last rate
would save 5 ms of lag, but a sender that has stopped would overlap the one that took over, and traffic that fits would drop.

It costs the square of the number of ToRs, so it stops at 256, as the packet engine does. Larger fabrics keep the pools, with
two repairs. A pair is charged its own route's hops. Transit is the fabric's mean, not the host's. The same overload on 513 ToRs then
delivers within 3% whether its senders share one host or are spread over four. **Uneven load is still wrong there:** by arithmetic,
half of the ToRs get 67% of their rotors, where links allow 75%. A solver over per-ToR sums at one switch would mend that. It was not built.

## What the seeded test found

Seeds that miss 3% of delivered bytes, or drop where packets do not. Fabrics have 2 to 49 ToRs, 30% with random partial matchings.

| Version | Misses |
|---|---|
| A damped fixed point over the transit on each link | 17 of 200 |
| The same with 3,000 rounds for 48 | 18 of 200. So most were not a matter of converging, as had been guessed |
| The packet engine's transit limit wanders by a slot | 9 of 200 |
| Static rates that do not settle are averaged over a hop-by-hop simulation | 6 of 200; 23 of 600 |
| Queues at static relays; a spread backlog kept by destination; pairs with no slot of their own take static uplinks at once | 12 of 600 |
| The sender, too, counts spread traffic as one queue for each ToR | 8 of 600 |
| All of a ToR's queues take static turns once it is behind; exact times of changes; flows' caps | 9 of 600 |
| A tapered mean, and steps that end at exact times | 8 of 600 |

**Half of the first misses were the reference's fault.** Its links run in exact step, so at a full queue the same input took every
place that fell free, by the order of events. Totals moved by up to 12% with that. Real links drift.

**A ring has no stable steady state.** Sources that yield to transit crowd each other out in waves, and the fixed point is a repeller.
The first mean was taken over 9.5 waves, and so held 9 injections: 5.9% too few. With a tapered window the 17-ToR ring is within 0.2% of the packets.

Of the eight that remain, four have sparse rotor matchings of an operator's own. Which relay a packet takes there depends on the
order of the slots, and the solver shares by free capacity. Three of those four drop up to 1.3% where packets drop nothing. The
worst delivery is 6.7% low. Simulating the slots of a cycle in order should mend them.

## Steps blur handovers

A step gives only a mean, so when one set of senders took over from another at 99% load, both seemed to send for up to 5 ms. Receivers'
books had forgiven that by treating such frames as windows. The solver cannot, so the feeder also gives it the exact time of each change.

That alone did not mend the property test of fitting traffic: 25 of its 40 seeds still dropped. Its premise was false. With a spare
slot in the cycle, or two full receivers that cannot relay for each other, 99% of the rotors does not fit. With sizes whose slots divide
evenly, nine seeds dropped; leaving out the other receiver's link, none.

## Circuits end when they are released

A release used to flush the circuit's last frame, so the step under way lost the circuit: up to 5 ms, by where the move fell. Frames now
carry their grant and span, so a sender queues its circuits' changes, and makes each when its own clock gets there.

## Cost

The first version rehearsed a second of `squeeze` at 256 ToRs in 6.5 core-seconds, against 0.8. Half of that was reading columns of a
256 by 256 matrix. The model now transposes in tiles, sums in eight lanes of fixed order, and keeps its last answer while the
rotors are far from full. Past a budget of work, it averages over longer stretches, up to 5 ms. Side by side on a busy machine, `drift` at 256 ToRs
now takes 3.4 core-seconds against 1.4, and its live hosts 2.1 cores. A sixth of that is allocating the steps that hosts exchange. It uses floats, which only steer
whole bytes; the build forbids contraction, so debug and optimised builds agree.

### Solving again for every queue that fills

Eight seconds of overload on 32 ToRs with no circuits took 3.2 core-seconds, against 0.24 with pools. The guess was that light or
unchanged load was being solved. A count showed otherwise: 44,488 of 48,908 solutions were made because one more relay's queue had filled.
Times are the least of 14 runs on a busy machine, where the slowest took about twice as long.

| Change, by itself | Core-seconds | Results |
|---|---|---|
| None | 3.2 | |
| Losses that moved by under 2% of all losses wait for up to a step | 1.6; 11,048 solutions | 0.05% more delivered, 0.3% less dropped |
| Direct sends reset a demand in place, and keep their sums in registers | 2.5 | The same |
| A queue that is full and stays so is not followed | 3.0, which is within the noise | The same |
| All three | 1.0 | As with the 2% |

Live hosts went from 1.0 cores to 0.7, against 0.3 with pools. They wake about as often as they did with pools. A slack of 1% left 13,948
solutions, and 5% left 8,820 with twice the error of 2%. Four other ways to size the fixed point's steps saved at most 1% of its rounds.
Three quarters of the rounds that remain follow real changes of load, at 12 for each.

# One model at every size

## The problem

Pools stood in above 256 ToRs, and above 64 live. They were known to be wrong near saturation. Live, each host also solved the whole
fabric on the thread that takes feeds, and a starved machine stalled them for seconds.

| Option | Verdict |
|---|---|
| Keep solving in every host, with less work for each | On paper: `drift` at 4,096 ToRs has over 400,000 changes a second, which 16 hosts would each apply |
| Mend the pools with feedback between hosts | On paper: each round takes 2 to 4 ms, a move lasts 12, and rings do not settle |
| **Hosts report changes to one model, and wait for its answer** | Built. It had been rejected above for its second hop and its state |

The second hop costs less than the first design's wait for whole steps: hosts report from the feeds' edges every 2.5 ms, so queues are
settled about 3 ms late, and not 7. Lost state is cheap too. After a gap in either sequence the host restates its rates.

## Rotors from sums

With hundreds of relays, the transit on a link is what is relayed to its end, times a weight of its start. The weight depends only on what
is relayed to that start. So a few sums for each ToR suffice, with the ToRs at a link's other end gathered into classes of like load.
This gives the closed forms: half of the ToRs get 75% to each other, and 50% to the rest. Only a ToR that is short of room has its pairs solved one by one.
What relays drop is told to the receiver's host in bytes, so it cannot depend on frames.

- A ToR must not relay for itself. Leaving that out cost a lone pair 1.5% at 65 ToRs, and made a move drop 32% too much.
- Means take over above 128 ToRs. On about 110 random fabrics of 65 to 164 ToRs, an early version was off by 3.0% on average, and solving each link by 2.8%.
  Both are far worse than on small fabrics. Several of the errors fell to a third or less with a longer trace or a larger buffer: that test's
  rotor cycles of up to 8 ms do not suit its 40 ms and 4 MiB. The comparison was not repeated on the final code.
- Static routes are kept for at most 131,072 routes and a million hops. Lighter pairs, and spread traffic, load all links alike.

## What checking against packets found

| Seen | Cause | Gain, by itself |
|---|---|---|
| `squeeze` at 512 ToRs dropped 0.8 GB. Packets drop nothing at such a receiver | Transit displaces spread traffic, which takes a static uplink whenever no rotor is free. The solvers relayed it all, and the receiver's book reserved room for it too | No drops. At 65 ToRs static bytes are within 6% of the packets'. 11 misses in 600 became 8 |
| A move dropped 14% more at one time in a frame | A solution with losses was taken to be far from full, and kept for 5 ms | The same at all times |
| Drops with sparse rotors, where packets have none | A byte takes the next slot that leads on. Short cycles are now played slot by slot | 8 became 5 |
| Overloads delivered 3% too much, and a light pair left an idle static uplink unused | Relays' queues take room in the buffer; an idle uplink takes all that comes | Together, 5 became 3 |
| An incast had 1.1% of direct bytes in packets, and none here | The reference was wrong. Each slot restarted its spraying just after the destination, so the relay before it got too little | 0.09% |

The share of displaced bytes on static spines was first guessed to follow free capacity. Packets gave the same figure with 2 static spines
as with 8, so it is the chance that no rotor is free. Choosing static uplinks at random in the reference, to rule out lockstep, made 18 misses into 19.

**Still wrong:** 3 of the first 600 seeds, and 15 of the next 600, on which nothing was tuned. The worst is 7.4%. Thirteen of the 18 have
sparse rotor matchings. A likely cause is that a packet with no slot of its own never waits for a busy relay, which a rate cannot express.

Two figures from the pooled model were doubted. At 64 ToRs, two senders that move drop 342 MB, and two that never lose their circuits 1.47 GB,
in both engines. At 65 ToRs neither drops anything. So it is the spare slot again, and not the schedule.

## What went wrong live

- With a rotor spine out, one solution took tens of milliseconds and stalled its switch. The model now has a thread, and shares
  uplinks in vectors: 6.3 core-seconds became 1.6.
- A host that had waited 100 ms went on with the last rates. After a burst that pushed everything onto static spines, and the
  model fell further behind. No answer now means no load.
- Flows waited for stretches of 20 ms, and agents saw them that late. With flows, hosts now go on with the last solution.
- 32,256 flows on 512 ToRs finished live in 110 ms, which the rotors cannot do. The model answered only once it had caught up, which it may never do.
  It now answers while it is behind. The median took 159 and 174 ms, against 177 rehearsed; but 157 without the change on that occasion, so the gain is not shown.

## Cost

Core-seconds for a rehearsed second on one thread of a busy machine, for the first version:

| ToRs | `drift`, before | After | `squeeze`, before | After | `overload`, before | After |
|---|---|---|---|---|---|---|
| 64 | 0.74 | 0.36 | 0.69 | 0.59 | 0.93 | 0.40 |
| 256 | 2.15 | 0.95 | 2.73 | 1.26 | 2.67 | 1.53 |

At 4,096 ToRs it is dearer than pools, and its cost is cache misses: `squeeze` has 850,000 changes a second.

| The model's share of rehearsing `squeeze` | |
|---|---|
| With prefetching, and without changes that alter nothing | 5.5% |
| ToRs with room keep only their rates; sums in arrays | 4.3% |
| No solution while the ToRs that changed are far from full | 3.2% |

Reporting takes the hosts another 1.5%. Live, the static switches went from 0.3 cores to 1.0 on `squeeze`, of which the model's own code is about 0.35. The hosts stayed at about 8.
In a profile of that run the data plane was a tenth of all samples, and the kernel over a third.

## A host whose clock is behind

Seed 1109 of the fault simulation left a ToR draining its buffer at 0.4 Gb/s for over a second. The model has one timeline, which follows the hosts that are ahead. It dates each rate on
that timeline, so a host that was behind kept an old share until its own clock got there. A host now takes a rate as it arrives, if it is dated later.

Seed 77,255 showed the other half. When the host that is ahead goes idle, the model stands still, and a share of zero held a buffer full for good. A host that is over 100 ms behind the model now takes the links to be empty.
The right cure is for the model to turn each host's times into its own. Hosts whose clocks differ by much are still modelled
only roughly: the model reads the changes of one that is behind as late, and leaves out its short flows.

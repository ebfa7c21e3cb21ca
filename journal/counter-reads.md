# Finding changes in counter reads

## The problem

The feeder knew the trace's true rates. At each large change it ended the ToR's step and cut a clean sample of 100 µs, so `detect` was
0.10 ms at p50 and at p99 on every workload of clean steps. That was a setting. It then held the sample for up to 0.5 ms for its next
batch, which no switch chip would, and that was counted under `report_and_plan`.

Reading every counter of 4,096 ToRs every 250 µs is 16 million steps a second, where `drift` had about one million.

## The design

A ToR reads on its host's clock. A read that differs much from the sample so far is a sample of its own, and so is the next. Other reads
add up for 5 ms. The feeder applies the same rule to the same counters, but only for the pairs and reads where it can hold: the read in
which a heavy pair's rate changed, the next, and the first of the following sample. In between, the sample's mean only moves toward the
rate. A test works out every read from the rows alone and feeds both to a ToR; samples, their times and rows were equal on 2,000 seeds.

| Option | Verdict |
|---|---|
| Leave out only reads in which nothing at all changed | On paper: `noisy` changes 3.5 million rates a second, so few would be left out |
| Run the rule in the feeder alone | On paper: cheapest, but a real ToR would need its own copy, and nothing would hold the feeder to honest samples |
| A phase for each ToR | On paper: the same delays, but reads would come all the time, and batching them brings the wait back |
| **A phase for each host, and a batch at each read** | No wait. Twice the batches |
| Ask for a circuit on a first read that is under the bar | On paper: 0.2 ms at p99, for needless moves on every warm pair |

The period is half of `arrival_notice_us`, which keeps that setting's meaning: the second read shows the whole change.

## Results

Rehearsals of 1 s at 4,096 ToRs, one seed. The planner was being changed meanwhile, so a few hundredths of a millisecond mean nothing.

| p50 / p99 in ms; moves a need | `drift` | `squeeze` | `shift` |
|---|---|---|---|
| Clean samples | 11.48 / 12.03; 1.059 | 11.69 / 15.24; 1.147 | 13.68 / 14.53; 1.000 |
| Counter reads | 11.43 / 12.12; 1.060 | 11.70 / 15.38; 1.148 | 13.92 / 15.47; 1.000 |
| **And a burst is reported from its second read** | 11.43 / 12.09; 1.059 | 11.72 / 14.96; 1.149 | 13.62 / 14.51; 1.000 |
| The middle row, with urgent reports 250 µs apart in place of 500 | 11.32 / 12.06; 1.060 | 11.55 / 15.74; 1.153 | 13.92 / 15.71; 1.000 |

`detect` is now 0.29 ms at p50 and 0.43 to 0.47 at p99. The batch's wait was about as long as honesty costs.

The wrong guess was that the earliest report is always best. A partial read is a true lower bound, but in a burst it gives the planner two rows
from every ToR, and the planner is the bottleneck. That cost `shift` a whole millisecond. Now the first sixteenth of a host's ToRs report at
once and the rest one read later.

## The estimate

A partial read used up the one step that steady traffic is allowed, so the whole rate would have been averaged in over 10 ms. The sample after a
step may now complete it. The same thought extends to any run of steps in one direction. At 512 ToRs:

| p50 / p99 in ms; moves a need | `ramps` | `noisy` | `bursts` |
|---|---|---|---|
| Clean samples | 19.6 / 24.8; 1.067 | 11.3 / 12.7; 0.978 | 12.2 / 20.2; 1.201 |
| A step may be completed | 18.8 / 24.3; 1.058 | 11.3 / 12.4; 0.967 | 12.2 / 14.7; 1.177 |
| **Steps in one direction are believed** | 14.3 / 19.7; 1.064 | 11.3 / 12.4; 0.969 | 12.3 / 14.6; 1.176 |

Traffic that had no break for a dark time and then reads zero is also believed, however restless it was. With that and the reads, flows of an
all-to-all exchange on 512 ToRs finished in 174 ms at p99, from 181.

## What broke

A partial read made a pair's first and last frame unsteady, so a receiver could place their bytes anywhere in 10 ms. An incast of 30 ms got 47% more through the
rotors than in the packet engine. A steady or brief span now leaves in its own frame when the rate changes, which is within 5% again.

A burst of 1 µs was spread over two reads, so its source seemed to send two buffers' worth that it would have dropped. A read in which a ToR's rates may
exceed its rotors and static spines is now sent in parts, cut at the true times. Only the queues see the parts.

A flow's size reached demand by a side door. A pair's own static routes were looked up only if enough bytes waited, so the rate of its first read
depended on the flow's size. It now depends on the bytes already sent.

## Cost

One thread, both builds at once on one core of a busy machine: 1 s of `drift` took 7.4 s of CPU against 6.5. Live, hosts took 5.5 and 7.2 cores against 4.7 and 6.0,
and feeders 1.4 to 1.9 against 1.1 to 1.3. Those runs shared the machine with compilers.

Replacing the divisions in the change finder gained nothing, 253 samples to 235. Keeping each ToR's levels in place did: 144 to 29 in the prefetch.

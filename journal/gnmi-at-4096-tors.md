# 256 gNMI devices on one machine

**Problem.** `run --gnmi` on duplex switches of 576 ports had been shown only at 1,024 ToRs. At 4,096 it starts 256 device processes, beside the cluster's 79.

**Method.** Two-way `drift`, 3 s, 257,000 needs, on a virtual machine of 32 cores that was shared with compilers. One run each.

| Devices | Load average | Retarget p50, p99, ms | Missed share | Cores of the 16 agents | Dark-link packets |
|---|---|---|---|---|---|
| 10 ms | 45 to 107 | Never, never | 77% | 6.2 | 0 |
| 40 to 65 ms, one command at a time | 107 to 148 | No score: two feeds stalled | | 4.9 | 0 |

We took the other programs for the cause, wrongly. Three runs of 2 s on a machine that ran nothing else did not keep up either. Every promise held.

| Devices | p50, ms | Needs never met | Missed share |
|---|---|---|---|
| 10 ms | 55, 55, 97 | 1.2, 2.0, 6.6% | 21, 21, 35% |
| 40 to 65 ms | 174, 200, 213 | 3, 10, 17% | 52, 60, 64% |

In a profile at 4,096 ToRs, the agents took 7.7 cores, the devices 8.5 and all else 6.7. Two thirds of the agents' time was outside their main threads, most of it in the kernel and gRPC.
That suggests that the number of Sets is the limit. I tried a least gap between a device's Sets, as `return last_set_at_ + gap` in `OcsSession::set_due`, and other placements. Each is one run of 2 s on a shared machine.

| | Load before | p50 / p99, ms | Never met, of 153,000 |
|---|---|---|---|
| As it is | 6 | 55 / 147 | 1,348 |
| A gap of 4 ms | 20 | 45 / 110 | 1,307 |
| A gap of 8 ms | 55 | 36 / 84 | 1,106 |
| No process kept to a core | 7 | 53 / 109 | 847 |
| The same, with a gap of 4; 8 ms | 29; 48 | 50 / 108; 48 / 102 | 1,044; 582 |
| Agents share a pool of cores | 23 | 126 / never | 21,999 |
| The same, with devices on the bulk cores and a gap of 4 ms | 21 | No score | |

None is in the product. A fixed gap would slow an agent that has time to spare. Next I would try one that follows the usual time of a Set, up to 8 ms.

**What it costs.** The agents took 42 µs for each circuit that they lit, so the 170,000 a second that two moves a need would come to take 7 cores, before the emulated devices take theirs.
A profile at 1,024 ToRs is flat: a quarter in the kernel, a quarter in our program, a fifth in gRPC and protobuf, and under 1% in any one function of ours. So nothing was changed.

## A quarter of the devices lose power

The same traffic was slowed tenfold, so that the machine could follow it. At a load of 128, 64 random devices were killed at 2 s, and started at 4 s.

| | |
|---|---|
| Dark-link packets | 0 |
| The last circuit through a dead device went out of use after | 40 to 161 ms |
| Other circuits that ended within 300 ms | 20%, against 12% in an earlier 300 ms |
| 30 devices carried traffic again, after their return, in | 0.24 to 0.93 s |
| The other 34 | 3.1 to 3.3 s |

The second group was back `timeout_ms` after the kill, which is what an agent waits when a Set was under way. The target was a second plus `timeout_ms`, or 6 s.

# Pacing by what the network shows

## The problem

The budget of 25,000 packets a second was past saturation on one cluster, where round trips rose from 2 ms at 10,000 to between 5 and 16 at 20,000. A budget of
10,000 there lowered the p99 of `squeeze` from 110 to 74 ms, but raised the p50 of `drift` from 18 to 25. No fixed number suits both.

## Options

| Option | Verdict |
|---|---|
| TCP's smoothed round trip | Includes delayed acknowledgements, and most of our writes get no answer at once |
| Probes of their own | Packets are what is scarce |
| One rate for the process, halved on delay | Slows connections to machines that are well |
| **Stamps on writes that are made anyway; each connection adds its queueing time to its gap** | Chosen |

A saturated machine delays all its connections, so all its peers slow down. The signal is the least of three samples over the quickest round trip, so one late packet or a long path
changes nothing. A connection keeps at least a third of its rate, and replicas still write twelve times in an election timeout.

In a unit test's model of a machine that handles 8,000 packets a second, the queue passes 1 s within 3 s at the fixed pace, and stays under 8 ms with this.
Rehearsal does not model it.

## The resend floor

Linux restarts from a window of ten packets after a silence longer than the resend timeout. The window before a burst of 144 kB, on loopback with 1,460-byte segments:

| | A write every 3 ms | Every 60 ms |
|---|---|---|
| Reno, floor of 8 ms | 264 | **10** |
| Reno, no floor | 254 | 205 |
| BBR, floor of 8 ms | 224 | 230 |

So only silence does it. Between machines, replicas beat every 11.7 ms and collectors every 10, just at the timeout. Those connections carry whole bursts, and now have a floor of twice
their silence unless the MTU is large. A switch's share of a burst at 4,096 ToRs fits ten packets, so it keeps the quick resend. Choosing BBR would need privilege on Debian.

## Timed between machines

Each pair is one trace on one cluster, with this pacing and with the fixed gap, as p50 / p99 in ms.

| Machines | Trace | By what the network shows | Fixed |
|---|---|---|---|
| 102 | `drift` | 20.1 / 33 | 20.1 / 35 |
| 102 | `squeeze` | 28.0 / 52 | 26.1 / 63, and 71 needs unmet |
| 260 | `drift`, two seeds | 24.1 / 72, 25.0 / 65 | 23.8 / 82, 25.3 / 61 |
| 260 | `squeeze` | 33 / 103 | 50 / 114, under another leader |
| 260 | `shift` | 33.0 / 93 | 33.3 / 66 |

Runs of one setting differ by as much, so no gain is shown. It takes 5 to 15% off the leader's packets and costs nothing at p50, and it stays.

I expected the leader's own pace to be the next millisecond: a stage writes twice to each switch, a prepare and a command, and the gap allows one. Halving that gap took
0.2 to 0.7 ms off `prepare` on 102 machines and nothing on 260, where the leader went to 23,000 packets. So a reserve of writes for prepares was not built.
A budget of 50,000 was worse in its one run (30.9 / 66 against 21.9 / 58), and so was 10,000 (52 / 187, on another cluster).

Half of a collector's packets out are bare acknowledgements. I blamed the resend floor, which caps the delay of an acknowledgement too. Neither a floor of 200 ms nor
clearing `TCP_QUICKACK` before every read changed the count: 11,000 in and 7,000 out each time.

### At an MTU of 1,500

On 102 machines with CUBIC.

| Resend floor | `shift`, two seeds | `drift` |
|---|---|---|
| Ours | 31.1 / 68, 35.6 / 76 | 22.2 / 72 |
| 8 ms on all the control connections | 32.7 / 65, 30.6 / 69 | |
| 200 ms, as in Linux | 31.9 / 60, 34.0 / 81 | 21.5 / 51 |
| 0.3.0 | 40.6 / 73, first seed | 26.2 / 58 |

The floor makes no difference that these machines can show, perhaps because [a connection carries only 0.5 Gb/s there](many-machines.md#what-the-network-gives) at any window. On `drift` the leader takes in 26,000 packets
a second, over the budget, since pacing counts writes.

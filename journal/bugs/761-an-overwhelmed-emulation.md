# 761. An overwhelmed emulation does not settle, and reports broken promises (partly fixed)

**Found by** running the layout for 1,000 machines as processes on 16, with default settings and a quarter of `drift`. The leader's machine was cut off, a replica lost power, and a machine with 67 hosts and five switches was destroyed.

**How it shows.** The cluster was not ready when the trace began. The hosts' machines then had no idle time, hosts stalled for up to 1.7 s, and 57% of the bytes were dropped. 20 s after the trace, 67 live nodes were still cut off.
No packet entered a dark link, and no circuit was impossible. But the recorder reported:

    promise 3 was broken: 620523 pairs of ToRs had no static or rotor path
    promise 5 was broken: 12748387651272 bytes vanished with switch:42, which could have had only 12733682639584

**Promise 5: fixed.** I first blamed the audit's window of a lease and `quiet_after_ms`. But that allows 64 TB. The excess was 15 GB that hosts sent after they should have given the switch up.
A node took each stall of its own off its peers' silence, so one that seldom ran counted under 31 ms a turn. Now only the first stall in a silence is excused whole, and each later one counts for up to a heartbeat. The audit is unchanged.

I rehearsed 64 ToRs with a frozen rotor switch, and a host that ran for 2 or 12 ms in every 63 to 500. Two later large runs did not report it, but their records were cut short. So it may have had a second cause, such as old heartbeats in a gateway's queue.

| 14 rehearsals | Before | After |
|---|---|---|
| Reported promise 5 broken | 2 | 0 |
| GB lost with the switch | 40 to 362 | 22 to 89 |

**Promise 3: open.** By reading only, the report is true. An emulated link that is silent for `quiet_after_ms` is broken, and enough of them cut pairs off: 28% of the drops were `no_route`.
The cure is less load at rest, such as [one heartbeat for a host](../crowded-start.md#not-built). The starts that fail are open too, and [have got worse](../crowded-start.md#part-1-was-replaced).
Those [later runs](../faults-between-machines.md#after-the-gateways-patience-was-removed) dropped 73 and 85%.

With periods five times as long, on twice the machines, the same layout had kept every promise.

**Tests.** `test_a_starved_host_gives_up_on_a_silent_switch` and `SpineLinks.AHostThatSeldomRunsGivesUpOnASilentSpineInFiveTurns`.
`tests/e2e/test_crowded_start.py` was expected to fail, as its cluster did not become ready. No test shows the broken promise, but `bench/crowded-faults` did with 20 hosts, on 32 cores at a load of 110.

## A network that is short of packets: fixed

| Cause | Fix |
|---|---|
| Nothing slowed enough, and dials that timed out filled the network by themselves | Connections [take turns](../taking-turns.md), which also has the cost |
| After a silence any other gateway's heartbeat won, however old | Questions are numbered, and a gateway says how long ago it heard each switch. A prompt answer wins at once. A late one wins once the doubt has lasted four times its lateness, and any does after a lease |
| A frame that the old gateway had held up drew the switch back | Frames carry the number of the host's last move |
| A handover was given up after 250 ms, though its answer was only queued | It lasts while the old way delivers, up to 1 s |

**Cost.** If the other gateways answer over 62 to 125 ms late, a silent one was left up to 750 ms later. That is [bug 3154](3154-a-silent-gateway-was-left-late.md). Hosts still avoid the silent links after `quiet_after_ms`.

**Tests.** `test_crowded_start.py` passes unchanged, and its case was seen to fail first. `GatewayChoice.StopsMovingWhenEveryGatewayIsSlow` has its limit of five moves again. Its other gateways are now slow too: a host must leave for a prompt one each time.
That test, `CrowdingTest.*` and `GatewayTest.FramesThatWereHeldUpInTheOldGatewayDoNotDrawTheSwitchBack` were not run on the old code.

## Too few processors: open

190 hosts need about 13 quiet cores at rest. On 10 that compilers shared, at a load average of 240 and 100,000 packets a second, they were not ready in 30 s, and made 6,785 moves; on 80,000, they made 25,521.

One run of `bench/crowded-faults` with 20 hosts and 256 ToRs, at a load average of 59, reported no promise broken.

### On 12 cores

With the fix of bug 3154, `bench/crowded-start` with 190 hosts was ready in four runs of four at each rate, on 12 cores that were otherwise nearly idle. It was still ready 10 s later.

| Packets a second | Ready after, s | Moves until then | In the next 10 s |
|---|---|---|---|
| 100,000 | 4.0 to 6.0 | 114 to 233 | 18 to 49 |
| 80,000 | 3.3 to 6.0 | 56 to 273 | 0 to 18 |

While other work shared those cores, one run at each rate was not ready in 30 s. With 95 hosts on one core, `cluster wait --timeout-s 30` had not even ended after ten minutes.

`bench/crowded-faults` had 20 hosts, 2 gateways and a quarter of `drift` for 256 ToRs. Busy loops gave the 12 cores about the load that 110 is for 32. Each row is one run.

| Busy loops | The nodes | Bytes dropped | Promise 3 |
|---|---|---|---|
| None | Share one session, as the script starts them | 4% | Kept |
| 36, in 3 sessions | The same | 32% | Broken |
| 36, in 6 sessions | The same | 58% | Broken |
| 36, in 6 sessions | Have a session each, as under a supervisor | 8% | Kept |
| 36, in 3 sessions | Share one, and all but the gateways have `nice 8` | 5% | Kept |

In the broken runs hosts did not run for over a second. The last row is a lead: a gateway needs about seven times a host's processor time, so under equal shares it starves first, and takes all its hosts' links with it.

**Test.** `test_hosts_that_are_short_of_processor_time_keep_their_paths` is expected to fail. It shows the lost paths in a rehearsal, and not the start.

### The system or the recorder

The recorder had one fault of its own, [bug 781](781-histories-fail-on-a-busy-machine.md), which is fixed. It spans at most `quiet_after_ms`, so it cannot explain runs in which hosts stood still for over a second and dropped bytes as `no_route`. Those reports are true.

After that fix, `bench/crowded-faults` ran with 20 hosts on five cores that compilers shared, at load averages of 33 to 69 on 32 cores.

| The nodes | Bytes dropped | Promise 3 |
|---|---|---|
| Share one session | 4% and 4% | Kept |
| Share one, and all but the gateways have `nice 8` | 4% and 8% | Kept |
| Have a session each | 4% and 7% | Kept |

On three cores with nine busy loops, at load averages of 88 to 122, none of six runs had ended after 45 s, with or without that `nice`. So a higher priority for gateways showed no gain, and was not built.

**Cost of this last try.** None, as nothing was changed and that part is open.

## Without moves

The rules of patience above went with the [moves between gateways](../two-gateways.md). `TwoRoutes.NoRouteChangesWhenEveryGatewayIsSlowOrAnEndStalls` holds what they held.
Too few processors still overwhelm an emulation: 130 hosts with 780 ToRs on 32 cores reported promise 3 broken in four runs of six, and left an incomplete record in the others.

## Stalls of under a lease

These [no longer drop bytes](../silence-is-not-death.md), and `test_hosts_that_are_short_of_processor_time_keep_their_paths` passes. [Starts are cheaper](../a-thousand-processes.md), but overload still feeds itself.

# 781. The tests of histories failed on a busy machine

**Found by** a model that repeated them at load averages of 100 to 170.

**How it showed.** `bytes_balance` failed, since hosts had not run for 1.2 to 5.5 s. They waited for a processor about 90% of the time, and the term changed every two seconds.

**Cause.** The recorder ran all its nodes in one session. Linux shares cores between sessions first, so twenty nodes and all the clients weighed as much as one compiler. The product's own supervisor gives each node a session for that reason.

**Wrong guesses.** That the overload episode caused the elections; they went on without it. That `nice -15` would help; it only counts within a session, and 33 terms ended in 75 s.

**Fix.** Each node, and the relay, has its own session. The same recording then lost 5 terms at a load of 124, against 33 at 154, and no probe was late.

The checker had two errors of its own. Each of its new excuses has records that must still fail, in `test_history_faults.py`.

| It failed a replay because | Why that was wrong | It now needs |
|---|---|---|
| The ToRs accepted less than the trace, though no host was hit | A feeder refuses bytes once its host has been silent for a lease | A host that did not run for a second, and the kernel's word that it waited so long for a processor |
| Pairs had no path | A `storm` can hit five of the six static and rotor spines, which promise 3 does not cover | Two nodes out of each kind of path at one time, a rotor among them. A review found that the first version excused two dead hosts |

**Still seen.** At a load average near 100, `test_history_gateways.py` failed 1 of 9 runs: 6 pairs had no path. Its record was not kept, so the cause is not known. My guess is that a host's
links came back over more than a heartbeat after it changed gateway, which is all that the judge of promise 3 allows.

## Another try

It did not come back in 7 runs of the test at load averages of 30 to 75. Nor did it in 12 recordings with four gateway faults each, on one or two cores at loads of 60 to 180, whose recorder was made to print any state with a pair cut off.
Those 12 had the fixes of gateways in [bug 761](761-an-overwhelmed-emulation.md), so a switch that was drawn back to a woken gateway is one possible cause. Ten of them failed otherwise; the ones that I read, because the starved feeder had stopped for over a second.

## A likely cause

I made the recorder print every change in a host's spines, and killed, paused or cut off a gateway or a host about 400 times. The cluster had one core, which it shared with up to 28 busy loops.

When a gateway fails, its hosts lose every spine, and the judge excuses a host that reaches none. But the links do not return together. Each takes two round trips to its own switch, which must get a processor for both.
After one kill, a host's first link was back at 0 ms, three of its six static and rotor links were still missing at 39 ms, and its last circuit switch was heard after 95 to 160 ms. They fell silent as unevenly.
The judge allows one heartbeat, 62 ms. After that it takes the host for a running one with broken links, and a few spines leave a few pairs with no path.

Load alone did not cross that limit with enough links, in any run whose trace I have. So I made the switches slow on purpose, with the program unchanged but for the printing.

| Fault | Pairs reported | With the looser judge |
|---|---|---|
| The static and rotor switches are paused for 170 ms, which is less than `quiet_after_ms` | 0 | |
| A gateway is killed as that pause begins | 752, and 440 as the links returned | 0 in 8 tries |

The first record is lost, so that this was its cause is an inference. Load did give other reports, of 64 to 992 pairs, whenever a gateway failed while most hosts depended on it, mostly since the other had only just restarted.
Those are true: see [bug 3154](3154-a-silent-gateway-was-left-late.md).

**Tried and undone.** `023ba7e3` counted a host's missing links as part of its absence for `quiet_after_ms` before and after it. A second model found that too wide: it also excused a host that was itself slow to take back the links of healthy switches.
The allowance should hold only for a link whose switch the recorder also found silent then. The recorder polls switches every 100 ms, which is too seldom for that, and I had no time to change it.

**Test.** An expected failure showed it.

## The fix

While a host that is back still lacks a link, the recorder now polls that switch in every period. The link is excused only while the switch is slow to answer the recorder too, and for a heartbeat after, and never beyond `quiet_after_ms`.
So the fault was the recorder's: it blamed links for a pause of their switches that promise 3 allows.

**Cost.** A few more polls after a host's absence.

**Tests.** `ReturningHost.WaitsForSlowSwitchesWithNoPromiseBroken` is that expected failure. The other two of `ReturningHost` hold that a slow host, and switches that stay silent, are still reported. That this was the cause of the first failure remains an inference.

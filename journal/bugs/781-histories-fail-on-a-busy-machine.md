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

## Another try: still open

It did not come back in 7 runs of the test at load averages of 30 to 75. Nor did it in 12 recordings with four gateway faults each, on one or two cores at loads of 60 to 180, whose recorder was made to print any state with a pair cut off.
Those 12 had the fixes of gateways in [bug 761](761-an-overwhelmed-emulation.md), so a switch that was drawn back to a woken gateway is one possible cause. Ten of them failed otherwise; the ones that I read, because the starved feeder had stopped for over a second.

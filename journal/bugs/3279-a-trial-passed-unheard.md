# 3279. A rotor's trial passed though the sender never heard of it

**Found by** a model that checked a record of clients' requests.

**How it showed.** ToR 0 sent 260 Gb/s over three rotors, and one was drained without force while its host had no collector. Once a collector was back, about 80 Gb/s dropped for good, and the rotor was called safe.

**Cause.** Drains reach hosts only through collectors, but a host without one reports straight to the leader, and stays fresh. `ReroutingDrains::hear` counted the trial's time without asking whether the hosts followed it.
The sender still used the rotor, so nothing dropped. Static spines, ports and ToRs share that code.

**Fix.** The time counts only while every host that reports says that it follows the present orders. Trials of circuits already ask the same of their switches. `status` names the host that is awaited.

**Not built.** Calling a host without a collector stale. That would also stop planning for it, which works well without one.

**Cost.** Such a trial is longer by the time that the orders and the hosts' answers take, a few report periods. It does not end while a host that reports has no collector, but nor could its drain.

**Tests.** `TrialOfARotor.DoesNotPassWithoutCollectors` and `DoesNotPassWhileTheSenderAloneHasNoCollector`. Without the fix, each dropped 83 Gb/s.

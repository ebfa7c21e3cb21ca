# 621. Counters that could not be read were taken for no traffic

**Found by** a model that tested the equipment.

**How it showed.** A drain waited for a circuit whose 100 Gb/s fitted nowhere else. The ToR's outside agent stalled for 150 ms, well within its lease, and the drain took the circuit.
A Linux ToR that could not reload its rules did the same.

**Cause.** The agent turns 60 ms without a step into rates of zero. That is right for an emulated feed, which sends nothing when it has ended, and it had been applied to real counters too.
The Linux driver also counted a failed read, and the time of a reload, as measured.

**Fix.** Both drivers repeat their last rates while they have no measurement: the outside driver until it gives its agent up, and the Linux driver for a minute. A read that overlaps a reload is left out.
Letting the row go stale instead would have needed a new state in reports, and would also stop circuits to a ToR that still receives.

**Tests.** `OutsideDriverTest.KeepsTheLastRatesUntilItGivesASilentAgentUp` and `LinuxDriverTest.KeepsTheLastRatesWhileItHasNoCounters`.

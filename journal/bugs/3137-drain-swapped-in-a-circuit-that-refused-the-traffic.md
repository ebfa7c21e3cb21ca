# 3137. A drain swapped a working circuit for one that could not take the pair's packets

**Found by** a model that tested the connectors.

**How it showed.** The other spine's interface had a small MTU, or IPv6 off. The drain was safe in 0.1 s, with no trial, and 15% dropped from then on.

**Cause.** A circuit whose pair had another was not tried. Only schedules knew of small MTUs, and nothing knew of IPv6.

**Fix.** With real ToRs, every drained circuit with traffic is tried, whatever else its pair has. That also covers reasons which the leader cannot see. For schedules, an interface that refuses its rack's IPv6 now counts as narrow.

**Cost.** Such a drain takes one trial longer.

**Tests.** `test_a_drain_keeps_a_circuit_whose_traffic_would_drop`, and `LinuxDriverTest.IsNarrowWhereItRefusesSomeOfWhatItsRackIsSent`.
Each was seen to fail without the fix.

## Controllers that started before `tors.toml` was written

They took the ToRs for emulated, and so still skipped the trial, here and in [3143](3143-traffic-to-no-rack-skipped-the-trial.md). The test had restarted them first.
A real ToR's agent already said that it is one, but only once it had orders. It now says so in every periodic report, and a leader that hears it starts a new planner, which also counts on no relays.

**Cost.** A few more bytes in a real ToR's reports. One new planner, at the first such report.

**Test.** The same one, without the restart. Both of its cases were seen to fail first.

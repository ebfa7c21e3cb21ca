# 771. A drain counts on a static or rotor switch that is dead (open)

**Found by** a model that tested drains beside faults, as a loss of 0.01%. A case made for it loses 18%: one of four rotors is dead, fillers relay its part, and all of them are drained.

**Cause.** The leader talks only to demand-aware switches, and hosts report only those as lost. So its check of room knows of drained static and rotor spines, but not of dead ones. By reading, every release has this.

**What to do.** Drain the dead spine first. The same case then waits, and loses nothing.

**The fix, not built.** Hosts would add such spines to `lost_spines`, and the planner would close them as it does a switch that restarts. The fast engine and a dry run's situation need the same word.
A sender's standing queue is no substitute, as it has none while the fillers relay.

**Test.** `test_a_drain_leaves_the_relays_that_stand_in_for_a_rotor`, whose case `dead` is expected to fail.

# 3062. A restart of every controller loses the peaks

**Found by** a model that tested the fixes of planning.

**How it shows.** A waiting drain then takes a needed circuit in a lull, or while its sender stalls, and 8% drops for good. 0.7.0 outlasts the stall, but not the lull.

**Cause,** by reading. Peaks live only in the replicas' memory, and one that has just started takes its empty record for five quiet seconds.

**Fix.** A replica whose log has stages from before its start takes no circuit for good until it has heard that circuit's sender for a whole span. That holds for new requests too, which had the same fault.

**Cost.** Under such a leader, a drain, pin or schedule that removes a circuit waits for up to five seconds after its start. An inherited one waits for a sender that has not reported since, or for `--force`.

**What failed.** The rule first held changes on a fabric that had never had traffic, which `LateRepeats` caught. Reports now say whether their host has sent anything.

**Test.** `test_a_drain_outlasts_a_restart_of_the_controllers`. All three cases failed before.

# 2111. One empty switch of two let given-up replicas acknowledge a write

**Found by** a model that tested the core.

**How it showed.** The write was lost when the survivor returned. It happened even while the other switch reported the later resume.

**Cause.** The leader only counted acceptances, and an empty switch accepts anyone.

**Fix.** A switch without a record is blank, and counts only once a leader has [vouched](../judging-resumes.md) for that boot. One switch that has seen a leader's successors serve stops it, whatever the others say.

**Cost.** Requests are refused while too few switches have their folders and either a member or half of the switches are down. `force-resume` ends that wait. The switch's record goes to version 3.

**Tests.** `TwoSwitches` in `tests/sim/switch_quorum_test.cpp`, `StaysBlankAcrossBoots...` in `tests/switch/epoch_gate_test.cpp`, and `spec/vouching.pml`.

# 222. A Linux ToR that loses carrier keeps its circuit on that spine for good

**Found by** a model that tested the newest fixes.

**How it shows.** ToR 0 sends to ToR 1 by circuit, and its interface on that spine loses carrier. The other spine is whole and free. After 30 s the circuit has not moved, carries nothing,
and `explain` calls it lit. `status` does name the interface, and the traffic takes the always-on network. A schedule that moves the pair onto such a spine removes the working circuit, and ends `done`.

**Cause.** Since the fix of [173](173-no-carrier-no-circuit.md), no carrier costs neither port. `ReceiverWatch` looks only at the receivers of lit circuits, and gives up only a receive port. Nothing looks at a sender's carrier.

**How often.** In 2 of 2 runs. If the receiver loses carrier instead, the pair moves after 10 s, and the schedule waits. Before that fix the pair moved within 2 s, though the schedule was as wrong.

**Open.** Its test is expected to fail: `test_a_pair_leaves_the_spine_on_which_its_sender_has_lost_carrier` in `tests/e2e/test_unusable_circuits.py`.

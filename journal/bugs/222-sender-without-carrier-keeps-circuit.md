# 222. A Linux ToR that loses carrier keeps its circuit on that spine for good

**Found by** a model that tested the newest fixes.

**How it shows.** ToR 0 sends to ToR 1 by circuit, and its interface on that spine loses carrier. The other spine is whole and free. After 30 s the circuit has not moved, carries nothing,
and `explain` calls it lit. `status` does name the interface, and the traffic takes the always-on network. A schedule that moves the pair onto such a spine removes the working circuit, and ends `done`.

**Cause.** Since the fix of [173](173-no-carrier-no-circuit.md), no carrier costs neither port. `ReceiverWatch` looks only at the receivers of lit circuits, and gives up only a receive port. Nothing looks at a sender's carrier.

**How often.** In 2 of 2 runs. If the receiver loses carrier instead, the pair moves after 10 s, and the schedule waits. Before that fix the pair moved within 2 s, though the schedule was as wrong.

**Fix.** One rule for this bug and the next three. A circuit is usable if it has light, its sender can send and its receiver can receive. `EndWatch` judges both ends at the switch,
and `SwitchLinks::lit` asks for that unless an end is [off](223-off-outside-tor-holds-schedule.md). Steps, pins, rollbacks and `notices ready` use `lit`. Drains and `explain` hear of the same ends.

| At either end, on one spine | Counts as lit | The planner leaves the spine after |
|---|---|---|
| No carrier, at the sender | No | 1 s, or 10 s if it receives light there |
| No carrier, at the receiver | No | 10 s |
| Interface down | No | `quiet_after_ms` |
| No session with the switch | No, whatever the collectors do | Twice `quiet_after_ms` |
| The ToR is off | Yes | At once for any pair that needs the port |

`MuteSenders` moves the sender: see [225](225-two-directions-on-two-spines.md).

**Cost.** Three more lists in a switch's status, empty while all is well. A one-way circuit from a ToR whose carrier needs light now ends `committed`, where it was `done` and carried nothing.
A request with a circuit from a host that has just restarted waits for its old lease. A sender with a cut fibre may try that port for 1 s in every 11.

**Tests.** `tests/sim/circuit_ends_test.cpp` has the table: each fault at each end, with and without collectors, against steps, pins, rollbacks, drains and the planner.
`test_a_pair_leaves_the_spine_on_which_its_sender_has_lost_carrier` in `tests/e2e/test_unusable_circuits.py`.

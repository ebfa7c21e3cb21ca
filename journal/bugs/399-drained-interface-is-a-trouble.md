# 399. An interface that was down on a drained port made the cluster unhealthy

**Found by** a model that tested the connectors and monitoring.

**How it showed.** `drain` called a port safe to switch off. After `ip link set ocs1 down` on its Linux ToR, `status --check` failed. So it did for a drained spine.

**Cause.** A host reported its faults as plain text, so `status` could excuse them only if the whole host was drained.

**Fix.** The fault of a circuit interface names its spine and ToR. `status` leaves it out while a drain covers that port, by the same test as for a port that fails on the switch.
The host does not filter them itself, as it may hear of a drain later than `status` does.

**Cost.** One more list in a host's record.

**Test.** `test_an_interface_that_is_down_or_missing_is_no_fault_while_its_port_or_spine_is_drained`, in `tests/e2e/test_unusable_circuits.py`.

# 628. `scripts/lab --cabled` failed at its relay

**Found by** a model that tested the equipment, by following the manual.

**Cause.** The lab pinned both hops of a relay on one spine. Duplex links would then share the relay's port, so the controller rightly refused the second. CI ran the cabled lab only with `--no-faults`, which leaves relays out.

**Fix.** The hops take different spines.

**Test.** `scripts/lab --cabled --no-faults`, which CI runs. It now measures relays too.

# 97. Drained and dead ports still carried traffic

**Found by** a model that tested rehearsal. The manual knew that drained ToRs counted as relays.

**How it showed.** With 28 of its 32 rotor ports drained, a ToR delivered twice what the rest can carry. Flows into a ToR finished as fast with 28 rotor spines dead as
with none.

**Cause.** A ToR's rotor capacity was surveyed without the drains of ports, and copied from the first ToR of its host. Receivers' books had the nominal size for ever.
The link model was never told of drains of ports or ToRs.

**Fix.** Each ToR with an outage of its own is surveyed by itself. Books are resized as outages change; since senders learn at other times, the larger size holds for two
rounds. Reports name the drains, and the link model takes those that most hosts name. Above 128 ToRs it counts a ToR as a part of a relay. It still does not hear of
single broken links, which senders and receivers allow for themselves.

**Cost.** A survey for each ToR with a drained port, when outages change.

**Tests.** `tests/data_plane/physical_limits_test.cpp`; `ADrainedToRRelaysNothing` in `tests/data_plane/budgets_test.cpp`.

# 3186. A dead ToR sent part of a flow in a rehearsal

**Found by** a model that tested the fix of bug 3043.

**How it showed.** Both engines delivered 43 MB of a dead ToR's flow of 200 MB, as `circuit_relayed`.

**Cause.** A dead ToR's uplinks were empty, but a sender takes its share of relays' circuits from the link model, whatever its own uplinks are.

**Fix.** A dead ToR's budget has none of the link model's shares.

**Cost.** None. The link model still keeps room for such a flow, until its source gives it up after a lease.

**Test.** `test_a_dead_tor_sends_nothing` in `tests/e2e/test_recorded_state.py`. Its cases of a flow to one ToR were seen to fail first.

# 3195. Absent racks were dead in a fabric that had them

**Found by** a model that followed a lead from the fix of bug 3171: a recording lists absent racks in `dead_tors` if their hosts are off.

**How it showed.** On the recorded fabric that is right: such a rack gets no share of a row to `*`, and loses a row that names it, as in the cluster.
But with a `--fabric` that has no `absent_tors`, as an offer for the finished hall would, 4 racks of 16 got their share and dropped it: 27% of the bytes.

**Cause.** The list was carried over to the other fabric whole.

**Fix.** A rack that only the recorded fabric lists as absent is not dead. It stays drained.

**Cost.** None.

**Test.** `test_an_absent_rack_is_not_dead_in_a_fabric_that_has_it` in `tests/e2e/test_recorded_state.py`, seen to fail first.

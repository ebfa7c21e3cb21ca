# 4623. A box's share misses other boxes' drops, and `status` blames machines that it never dialled

**Found by** a model that ran 5 of 1,100 boxes.

**How it showed.**

- The manual said that a box's share serves every command that only reads, but for `record`. `demand --drops`, `cluster wait` and `cluster prometheus` refuse it too, with a clear error. The manual now says which it serves.
- From such a share, `explain` for a pair with another box says that the drops of one ToR are unknown, as "a host does not answer, or does not remember that time". That host ran. The share lacks its address.
- From the whole folder, `status` said "No process answers on" 1,095 machines, having dialled 128 of them. They were off, but it would say the same of a box that runs and reaches no collector.

**Fix.** `explain` asks the collectors for the drops of a box whose address it lacks. A collector asks all its hosts, as it does for `status`, so no message changed. Questions about different times take turns, three at most, and a client beyond those is told that the drops are unknown.

At first `status` still dialled only 128 of the boxes that no collector hears, and named only those machines. A running box beyond them was listed as missing, and not as cut off.
Only a handshake tells the two apart, so it now dials them all, but for those that are drained. Absent racks are drained, and so cost nothing.
Each thousand boxes that are off and not drained add a second, as they did in 0.8.0. A box's own share has no other box's address, and so dials none.

**Tests.** `test_status_and_explain_hear_of_boxes_whose_addresses_they_lack`, and `HostSurveyTest.ClientsThatAskAboutDifferentTimesTakeTurns`.

# 631. `schedule check` passed schedules that the equipment cannot carry

**Found by** a model that tested the equipment. A circuit between two pods, and two duplex links at one port, each had "no conflicts". `schedule apply` and `rehearse` then refused them.

**Cause.** The command only parsed the file. Cablings and duplex were checked by the leader.

**Fix.** It calls the leader's check, and counts both directions of a link. Such an error names the first circuit at fault, and not its line.

**Test.** `test_a_schedule_is_checked_against_the_equipment`.

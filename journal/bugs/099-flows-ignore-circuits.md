# 99. Flow times ignored circuits, and flows took shares that they could not use

**Found by** a model that tested rehearsal.

**How it showed.** An incast took the same time whether its 8 circuits stayed or went. A flow of 1.8 ms took 40 times as long beside 40 flows that shared one server of
100 Gb/s.

**Cause.** The receiver shared one capacity equally among all flows, whatever their sources could send, and counted a circuit for every pair from its first frame on.

**Fix.** See [flows-at-the-receiver.md](../flows-at-the-receiver.md). The incast takes 410 and 583 ms, and the flow 1.847 and 1.851 ms. The same mistake was at the link
to a destination server, and in the link model, which gave each flow a whole server link.

**Cost.** A ToR that has had flows sends a note for each circuit that changes.

**Tests.** `tests/data_plane/flows_test.cpp`, the first three.

**Since circuits relay,** the other seven flows use those circuits too, so the schedule's removal waits until they end, and says so. Both runs then take 311 ms. With a `staged` schedule, which is never held for traffic, removal takes the incast to 613 ms, where the links need 610.

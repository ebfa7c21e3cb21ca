# 276. A counter that wrapped lost bytes under `--counters totals`

**Found by** a model that tested the rehearsal commands, as a lead. The seeded test of [218](218-updates-seen-twice.md) repeated it.

**How it showed.** Totals of 4 GB and then 1 GB gave 5 GB, where a 32-bit counter had counted 5.29.

**Cause.** The fix of 111 read every fall as a restart from zero.

**Fix.** The records cannot tell the two apart, so a fall that could be a wrap stops the import, which names `--falls`. A wrap adds 2<sup>32</sup> bytes, times goflow2's sampling rate, to those read.
A fall of under 256 MiB is still a restart by default: as a wrap it would take nearly 4 GiB in one update, where a counter can no longer be followed.

`--counters totals` was also ignored for records with no ports. It is now refused.

**Cost.** One more option. nfdump does not print the rate by which it multiplied, so a sampled counter's wrap above 4 GiB still reads as a restart.

**Test.** `tests/trace/known_traffic_test.cpp`.

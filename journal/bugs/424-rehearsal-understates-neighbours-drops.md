# 424. Beyond 128 ToRs, a rehearsal understated the drops between neighbours

**Found by** a model that tested the fix of [bug 409](409-double-direct-slot-counted-as-a-relay.md), which made it worse.

**How it showed.** Streams of 50 ms with `--policy none`, into ToR 91 from ToRs just before it:

| ToRs, static, rotor | Gb/s, by sender | Packet engine drops | Before that fix | With it |
|---|---|---|---|---|
| 150, 2, 4 | 88: 161, 89: 181 | 18.3 MB | 19.0 MB | 6.55 MB |
| 132, 1, 8 | 87: 846 | 122 MB | 127 MB | 93.9 MB |
| 200, 2, 2 | 89: 65, 90: 99 | 1.67 MB | 2.32 MB | 0 |

On the last, `compare --max-dropped 0` exited 1 before, and 0 with it. With a distant sender in the second, both builds drop 227 MB, against 255.
For four lone senders that the packet engine carries whole, the fix is right: it removed drops that were not real.

**Cause.** `LinkClasses::wide_both_ways` counted the pair's own link as a relay that is wide at both ends, which lowered the overload of the real relays.
That may have uncovered another error: in the second case the model sends half as much directly as the packet engine. This was not traced further.

**Fix.** The fix of 409 is undone. Drops that a rehearsal hides are worse than the few that it invents, and there was no time to find the other error.

**Cost.** 409 was open again, until [the other error was found](409-double-direct-slot-counted-as-a-relay.md).

**Test.** `test_two_neighbours_of_a_receiver_drop_as_much_in_both_engines` in `tests/e2e/test_crosscheck.py`. It failed with the fix of 409.

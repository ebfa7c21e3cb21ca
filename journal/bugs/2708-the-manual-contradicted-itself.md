# 2708. The manual contradicted itself

**Found by** a model that listed the manual's promises. It named 15 places.

**Cause.** A fact stood on several pages, and a change rewrote only one.

**Fix.**

| Place | What holds |
|---|---|
| Circuits lit at twice the leader's limit | Under half, as measured last. The planning page had an older figure |
| Dead spines as room; a drain that waits while it would drop | The system now keeps the promise: bugs 2304 to 2308 and 901 |
| Learned traffic and retargeting | It adds 1 to 9 ms. The changelog overstated the fix of bug 750 |
| Bugs 582, 761 and 971, both fixed and open | Each changelog line names the part that was fixed, so they stay |
| What the fast engine checks | Circuits and bytes. Nothing fails in it |
| The same circuits on replay, `packet_budget`, and hand-over | Bugs 902, 95 and 970. The manual keeps the promises |
| A restore and reservations | It brings back the backup's |
| `refused`, and repeats | Notices have their own outcomes, and the operating page now says so |
| Schedules across an upgrade | They are kept, but one that runs under 0.6.0 or earlier should finish first |
| `no_path` | A packet path suffices. Messages keep their words, which programs may match: they appear only when there is no packet path either |
| Switches to leave on | More than half after a forced resume |
| A dead process's bytes | They are charged as of its last poll, which is not exact |
| `involved_dim` and `num_ops` | Both are read, but only to refuse or to warn |
| `status` and a changed token file; 22 ms | Plain `status` exits 1 for such a file, as the operating page now says. The changelog no longer has that figure |

**Test.** None can read for sense. `test_docs.py` checks the links and commands.

# What earlier releases stored, checked for 0.9.0

**Problem.** All that a release since 0.3.0 stored must still open whole. The tests held every release's logs, but other kinds only for some releases, and no list of equipment or saved wiring at all.

**Method.** Each release was built from its last commit, and wrote the missing files itself. "Held" was in the tests already, and "added" is there now. A dash means that the release had no such thing.

| | 0.3.0 | 0.4.0 | 0.5.0 | 0.6.0 | 0.7.0 | 0.8.0 |
|---|---|---|---|---|---|---|
| Commit | 267a8d0 | 668e31f | 5b901a8 | 0e67523e | c956aa76 | f3cab7b4 |
| Logs and snapshots | Held | Held | Held | Held | Held | Held |
| Backups | - | - | Held | Held | Held | Held |
| The folder's keys and tokens, and cluster.toml on one machine | Held | Held | Held | Held | Held | Held |
| Named tokens and keyrings | - | - | Held | Held | Held | Held |
| Recordings | - | - | - | - | Held | Held |
| Results of `run` and `compare` | Held | Held | Added | Held | Added | Added |
| A fabric file with every key | Held | Held | Added | Held | Added | Added |
| A run's schedule, and a wiring from `schedule show --json` | Added | Added | Added | Added | Added | Added |
| A folder for several machines, with shares from 0.4.0 on | Added | Added | Added | Added | Added | Added |
| devices.toml and tors.toml | - | Added | Added | Added | Added | Added |
| A list of fibres | - | - | - | - | Added | Added |

All opened, and nothing had to be fixed. `test_earlier_files.py` has the new kinds.

- People write devices.toml and tors.toml, so those were written with every key that the release's source knew. That release's `cluster split` copied them, and its agent of one ToR started with them.
  Its switch agents could not be run, as their gRPC library was not at hand. The test shows that the files load, and no device is driven with them.
- The stored results leave out their pages, which take 330 kB for each release. With the pages, `report` read those of 0.4.0 to 0.8.0 and `compare` replaced them, once and not in a test.
- The schedules in the results that were held for 0.4.0 and 0.6.0 had no circuit in them. A test of those would have shown nothing.

## Growth

No cluster of an earlier release had been grown, and none under traffic. Those of 0.4.0, 0.5.0, 0.6.0 and 0.8.0 were each upgraded, and then grown from 16 to 24 ToRs and from 2 to 4 spines while a trace played.
The pin stayed, as did the drain, tokens and reservation where the release had them. No packet met a dark link in what was recorded, and a second trace kept every promise. That of 0.8.0 took 2.9 s. One that 0.8.0 had placed on five machines grew onto two more.

A `replay` that is running does not outlive the growth, and reports an incomplete record. The manual now says so.
The tests now grow the stored clusters of 0.7.0 and 0.8.0, and a new one under traffic.

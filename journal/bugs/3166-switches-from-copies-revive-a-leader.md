# 3166. Switches that were put back from copies revived replicas that were given up

**Found by** reading, while the fix of [243](243-half-the-switches-on-one-machine.md) was undone.

**How it showed.** A resume is forced while the old majority still runs. One switch of two is then put back from a copy that is older than the resume, and the other falls silent. The old replicas confirmed a pin, which the survivors' log lacked.

**Cause.** Only the switches could tell a leader that it was given up, and a switch believed whatever its folder said.

**Fix.** It has two parts, and either stops that case.

1. A switch tells a copy. The file `generation` holds its own inode number and time of birth. Each write makes a new file, so a copy has others, even if it is written over the present one. A copied record still fences, but counts toward requests only once it is vouched for, like an empty folder.
2. Any process is a witness. Replicas and collectors pass on the latest resume that the switches accepted, and every process keeps it on disk beside its keyring. A leader that hears of one with a later date than its own serves nothing. This replaces the collectors' word of bug 2818, which stopped only reads, and which a revived leader could overwrite.

The date decides, and not the token, because a leader that was given up may have the higher token (bug 3167). A true leader meets a later date only after a lost switch and a wrong clock together. It is then stopped, and `force-resume` outranks the witness.

`spec/returning.pml` holds for copies with no witness at all, and fails if they count. It holds for whole disks while a witness is heard.

**Cost.** After a switch's folder is copied or moved to another file system, it counts only once half of the switches or every replica follows the leader. After going back to copies from before a forced resume, `force-resume` is needed if any process still remembers that resume. Twelve bytes in each message between a replica and a collector, where updates had four.

**Tests.** `test_a_switch_that_is_put_back_from_a_copy...` and `test_a_restarted_collector_stops...` in `tests/e2e/test_returning_leader.py`, both seen to fail first. `RolledBack` in `tests/sim/switch_quorum_test.cpp`, whose first case was the expected failure. The unit tests of the store and the gate need the new field, so they were not.

## What is left: no fix keeps promise 4

A switch's whole disk is rolled back, as to a snapshot, or its copy is of a file that 0.7.0 wrote. The other switches are silent, and so is every process that has heard of the resume.
Take the moment of the snapshot in a cluster where no resume is ever forced, and let the same processes fall silent. The replicas and the switch then have the same disks and get the same messages in both cases.
Promise 4 says that the second cluster serves, so any rule that keeps it lets the first serve too. `returning SNAPSHOTS NO_WITNESS` is that trace.

| Not taken | Why |
|---|---|
| Doubt every switch that has restarted | With one replica and one switch of two down, a restart of the other switch would stop requests |
| Ask a collector before each request | Requests would stop while the collectors are down, and a collector can be rolled back too |
| More than half of the switches from the start | A fabric of two would stop without either, and two rolled-back switches would still revive the replicas |

`RolledBack.ThoseGivenUpServeNothingThoughTheyHearNobodyElse` is the expected failure.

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

## It needed no copy

**Found by** a model that tested the core. One room has two replicas and one switch of two, and loses power. A resume is forced in the other room, and the command says that it is done.
The first room's processes return before its uplink does. They have a majority and half of the switches, so they confirm a pin. When the uplink returns, their switch accepts the resume, and the pin is lost.

**Cause.** Every model checked from the moment at which the survivors had *served*, which takes more than half of the switches. The command was done long before that, and the switches that it had not reached knew nothing.

**Why it takes an operator's word.** Compare two runs. In both, a majority and the switches beside it are cut off from the rest. In one, the rest is dead. In the other, an operator forces a resume there.
The majority has the same disks and gets the same messages in both. So either it serves in both, and the second run loses what it confirms, or it serves in neither, and a minority's death stops the cluster.
No protocol escapes that, so the operator must tell the runs apart. There are two things that an operator can say:

| The word | What the majority can then tell | It is enough if |
|---|---|---|
| "They are switched off now", which naming them has always meant | That it has restarted | It cannot find more than half of the switches, and doubts itself with exactly half |
| "Their data folders will never run again" | Nothing | Always |

**Fix.** The first word is one that an operator can check, so it is used wherever it is enough. `spec/given_up.pml` was written first.

1. If those that it names could elect a leader, the command is done only once half of the switches have the new generation on disk. If fewer answer, it refuses and changes nothing, unless it is given the second word, `--destroyed`.
2. Exactly half of the switches are enough only for a leader that is *current*: some voter has run ever since more than half accepted a leader, or since all the first voters followed one. Voters pass that on in their messages, and nobody stores it. So a rolling restart keeps it, and replicas that were all off have lost it.

The first version took that word from any message. In the simulator, one that was still on its way from before the restart then made a replica current. It now counts only if it names the receiver's present boot.

The model shows that three shortcuts are unsafe:

| Shortcut | The trace |
|---|---|
| Any leader whom all its voters follow is current | The cut-off room had put a spare in the survivor's place |
| Half of the switches vouch for an emptied one, as before | That makes more than half |
| Half of the switches are told, though no voter survives | All the first voters return together |

**Cost.** With exactly half of the switches down, requests stop if all running voters restart at once while another is down, or after the voters have ever changed. They resume with one more switch, or on `force-resume` with no numbers.
A reboot beside a missing voter stopped them already. A fabric with no demand-aware switch needs `--destroyed` to give up most voters. One byte in each message between replicas.

| Not taken | Why |
|---|---|
| Demand `--destroyed` unless more than half of the switches answer | In two equal rooms that is every resume. It would be typed unread, and nobody can promise it of a machine that has only lost power |
| More than half of the switches from the start | A fabric of two would stop without either |
| Doubt a switch that has restarted, and not the replicas | The switch beside them need not have stopped |
| Let the survivors take over the later log when the rooms meet | It may be destroyed first, and the two logs may both have changed the wiring |
| Ask a collector before each request | Requests would stop while the collectors are down, and the room may have its own |

**Tests.** `TwoRooms` in `tests/sim/switch_quorum_test.cpp`. `RolledBack.ThoseGivenUpServeNothingThoughTheyHearNobodyElse` was the expected failure, and passes.

[Bug 4261](4261-a-resume-counted-the-wrong-switches.md) closed three ways round the command's count, and lists what is left of those.

## What is left

Replicas that are named while they still run, cut off, break the operator's word, and the proof above says that nothing can stop them.

So does one more case. Switches are rolled back with their whole disks, as to a snapshot, until more than half accept the replicas that were given up, and no process that has heard of the resume is in reach.
Those replicas and switches then have the disks and the messages of a cluster in which no resume was ever forced. `returning SNAPSHOTS NO_WITNESS` is that trace.

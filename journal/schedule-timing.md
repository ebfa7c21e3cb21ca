# When a schedule's steps start

The [table of intents](intents.md) has replaced the way that a due step waits. The rules for clocks remain.

## The problems

| Seen | Cause |
|---|---|
| A step due in 30 minutes fired at once, after a change of leader | The log held the start by the first leader's clock. A process's clock is the date at its boot plus the time since, so replicas booted on either side of a correction differ by that correction. The old code guarded only against a clock that was behind |
| With the leader paused for one election, the 30 ms between "connect the new" and "disconnect the old" became 2 ms, and 77.6 MB were dropped | Every overdue step fired at once |
| With the new spine dead, the old circuits went anyway | Steps knew only times |
| A schedule was never done if a spine that it had emptied was down | It waited for every spine that it named |
| After 1,040 other requests and a failover, a waiting client restarted its schedule | Its id had left the list of 1,024 |
| A late repeat of `replica add` undid a `replica remove` | Changes of members were not in that list at all |

## Time

| Option | Verdict |
|---|---|
| Trust the date when it looks plausible | An hour's error and an hour's outage look the same |
| Each replica counts from when it applied the last step | Never early. But a replica that restarts applies the log again, so it would be late by all the time since that step |
| **That, and the leader logs the elapsed time twice a second** | Chosen. Late by a second at most, plus any time in which no replica ran |

No such entry is written within half a second of a step: its sync would delay the step's, and a recording would no longer repeat its run.

Shifting the later steps by every step's lateness was rejected. A live replay has 2,000 steps a second, each some 50 µs late, so it would drift
from its trace by a tenth. The shift is made after a change of leader, after a wait for circuits, and for a lateness over one move's time.

## Make before break

A step that removes a circuit waits for what was connected since the last such step. The log holds that step's number, so a new leader
waits for the same. Waiting for the whole target to be reached would have been shorter, but what an earlier schedule left on a dead spine would then block this one.

The first version could not move circuits off a dead spine: it waited for that spine's own, earlier, circuits. A test that killed the old spine found it.
A dead spine is now excused if the step disconnects there. The planner also carries a disconnect on a dead spine, which costs no capacity.

The test first demanded no drops, which held only in the old rate model: without any fault, packets lose 1.46 GB of that trace at the rotors' relays.
It now checks that no old circuit goes before the new ones are lit, and that the fault adds under 1 MB. The paused leader adds 45 kB.

Staged schedules do not wait. In a recording, a stage often evicts while the one before is still dark.

## Repeats

A change of members is followed in the log by an entry with its request's id, and by another once it is complete. A remembered request is never begun again.
The id comes second because Raft may refuse the change, and a refused request must leave no trace. Both go in one append. If a crash parts them, the client has
had no answer, and its repeat logs the id.

## A recording that differed by 10 kB

Rehearsing a recorded `squeeze` at 512 ToRs gave the same circuits at the same times, but 10,164 of 382 trillion bytes took another path. The first guess was
the seed, and another seed gave the same difference. Recording the replay and comparing the two files showed it: eleven lines held the same pairs in another order. The writer listed a displaced
sender where it was displaced, not where it was connected. Order decides which confirmation a host installs first, and so how the rate model rounds.

The writer now keeps the order, and the leader puts each planned stage in the one order that the file can hold: by spine, disconnects first. The test compares the two recordings.

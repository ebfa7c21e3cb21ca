# Where the documents contradicted each other

A model that listed the promises of 0.5.0 found 15 contradictions. The rule was to make the stronger statement true, and to give it up only where it cannot be.
Numbers 12, 13 and 15 only needed the true behaviour stated. The verdicts rest on reading the source and the bugs' files. None was tested anew for this page.

| | The stronger statement | Against it | Verdict |
|---|---|---|---|
| 1 | Any command is safe to repeat, and every POST takes a `request_id` | Issue and rotate took none. Notices add up | True for issue and rotate ([51](bugs/051-new-token-refused-where-issued.md)), `rollback` ([81](bugs/081-repeated-rollback.md)) and notices with an id ([22](bugs/022-repeated-replace-erases-notices.md)). Impossible for notices without one |
| 2 | In every recovery, traffic keeps its circuits | A restarted switch, `clear-halt`, a spine that is cut off | True of every fault of the replicas. Impossible for those three |
| 3 | A restarted switch's circuits return after one lease | Only with a leader, and `timeout_ms` later for a killed gNMI agent | Impossible in those two cases |
| 4 | A loaded circuit goes dark only while its traffic fits | It went anyway at the deadline | The deadline now only narrows the margin. What `squeeze` still drops is [bug 58](bugs/058-step-cut-before-replacing.md) |
| 5 | A byte is accepted or refused, never both | Unacknowledged bytes were both | True in a run's results: the audit settles them by the hosts' books. `replay` alone cannot know, and reports them as `unanswered` |
| 6 | An old or empty disk catches up before it votes | It helps to elect when every voter is present | True of every majority. Impossible after a power cut |
| 7 | `packet_budget` is a ceiling | The leader took 26,000 against 25,000 | A bug: [95](bugs/095-packet-budget.md) |
| 8 | Changing a token needs no restart | One page asked for one | True ([50](bugs/050-token-files-in-the-folder.md)) |
| 9 | A scheduler may do nothing else | Its holder got `viewer.pem`, which could not be revoked | True. It needs no such file, and that can be revoked ([32](bugs/032-revoked-key-feeds-and-restarts.md)) |
| 10 | A restore never undoes a revocation | The runbook said to revoke again | True while any process's disk has it ([37](bugs/037-restore-revives-token.md)). Impossible once none does |
| 11 | A lone replica of 0.3.0 needs `adopt` only if no later release ran on it | The page on installing said always, and had no copy of the data | True: only a log of version 2 is asked. That page now agrees, and has the copy |
| 12 | | One or two replicas need a clone, or can be reached by shrinking | `replica remove` refuses only the last voter. A cluster shrunk so far needs `force-resume` after a power cut, and a clone does not |
| 13 | | `refused` and `unknown` are 503 and 504, or 429 and 503 | The first for operators' requests, the second for notices. A `refused` file of over 1,024 notices may be taken in part. Each page points to the other |
| 14 | Congestion never drops a flow | Relays dropped excess transit | True. Relays drop only rows with a duration, which now travel apart from flows ([96](bugs/096-tiny-flows-hide-overload.md)) |
| 15 | | A Linux agent takes 0.12 of a core, or 0.08 to 0.11 | The latter. 0.12 was a step on the way, in [linux-tors.md](linux-tors.md), and the changelog is corrected. It was not measured again for 0.6.0 |

## Why some cannot be true

**1.** Two calls with the same rows and no id are the same bytes, whether they are a repeat or two transfers. Dropping the second would lose a true notice. Every answer now gives an id for the repeat.

**2.** A spine that the ToRs cannot reach carries nothing. `clear-halt` is the order to rewire, and nothing moves until it is given. A ToR cannot tell a switch that is restarting from one
that is cut off and about to move its circuit, so promise 1 makes it stop when its lease ends, and a restart can take longer than that. A restart within a lease could keep the circuits of a real device, if the agent
synced every grant before it made it. That was not tried, and would not make the sentence true in every case.

**3.** A restarted agent cannot show that its disk is no old copy, so only the log can tell it the committed wiring and the last epoch. To confirm circuits without that would break promise 2.
A killed agent's Set may still land, and [no client can shut it out](switch-drivers.md#a-slow-set). To confirm before `timeout_ms` would break promise 1.

**6.** After a power cut, no replica can tell its disk from an old copy. If none could vote before it had caught up, there would never be a leader to catch up from, and promise 4 would fail.
An election that needs every voter is safe: each refuses a log that is behind its own, so an old disk cannot outvote a good one.

**10.** If no disk holds a revocation, the cluster's state is the same as if it had never been made.

## What 4 leaves out

Two kinds of move do not wait for room, and the page on planning says so. A `staged` schedule is the operator's order to commit each step as it stands. And where the other spines are over 90% full already,
a move goes ahead if it takes more traffic off them than it puts there.

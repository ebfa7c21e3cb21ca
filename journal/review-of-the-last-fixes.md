# Review of the last fixes

A model that wrote none of the changes since 24750c4a read their tests, tried to break them, and used the program beside a build of that commit. It changed no product code.

## Are the tests as strict?

| Change | Verdict |
|---|---|
| `LongRound`: the need comes 15 ms into a round, and not 1 ms | **Looser, but it still guards [5044](bugs/5044-needs-waited-for-a-whole-round-of-the-ledger.md).** With `book_ahead` disabled the need waits 37 ms, and the test fails. With it, 3 ms. The first form would now fail: it waits 14 ms where 10 were allowed, as nothing goes ahead in a round's first flight time. That is the price of 5045, and no test bounds it |
| `test_a_call_that_has_ended_is_not_reset` | As strict for 4281. It now leaves out streams that the agent has not ended, which it must reset. Four ended calls are still required |
| Whole turns for a starved command | As strict. A turn grows only while the command is ready and has had under 10 ms of a core. The numbers of turns and the messages are the same |
| `RemembersEveryFallWheneverItIsFiled` sorts first | As strict on pairs and rates. The order was changed on purpose, and a new test holds it. No reader of the list needs the old order |
| Slow optics | No assertion changed. Set-up moved into a helper, and six tests were added |
| The record checker leaves out a spine where the pair is pinned | **Looser, and right.** A job never takes a pinned circuit, so that spine was never sure. It excuses one spine for each pin, in one check, and a new case tests that. The manual has said so only since 784918dc |
| `drops_have_cause` | Stricter: a pause excuses drops from 0.5 s, and not from 0.1 |
| The fault trials' limit (4863) | Stricter: a second again, with the same seed |
| A rotor's drain under pauses (3291) | Stricter: no longer expected to fail |
| `status` among 1,100 boxes | Stricter: the exact set of missing machines, and not a count of 1 to 128 |
| The dry run's test (5121), the gateways' episodes, the earlier releases | Stricter, or more cases |
| Two files of live tests claim 4 and 8 cores | No assertion or limit changed, but they meet less load from other tests |
| `spec/branches.pml`, `bench/machines`, the frozen bytes of version 11, the tests of 5021 and 5162 | Only additions, and sizes by program. No check was loosened |

Only `LongRound`, 5161 and 5163 were run with their fixes taken out. The other verdicts rest on reading.

## A voter's word on an old disk (5161)

**No case was found in which it makes a log give way wrongly.** The word is asked for only between two logs of one identity and generation, neither of which lacks a change of voters, and it still takes a majority.
Another cluster's log shares no branch, so it has no word to give.

| Trial | Result |
|---|---|
| `shows_as_start` on all triples of 600 random trees of 50 logs, with other clusters' among them | It held 3.4 million times, and was never wrong |
| The same, with a random part of each log known to have committed | Wrong only where none of the voter's eight branches is known to have committed. The Spin model has no such state. Both that voter and the newer log must then be of another history than the older log |
| 242 clusters of five, with two old disks of different ages, and often a third that lacks the last election | All resume with every entry. Without the fix 18 elect nobody |
| 484 clusters of three and five, with one or two disks of an abandoned history, after 0 to 10 power cuts in each history | The same outcomes with and without the fix: 466 resume, 12 elect nobody as the manual says, and **6 lose an entry** |

Generations and changes of voters were judged by reading only.

### The loss is older

It is bug [5163](bugs/5163-idle-power-cuts-hid-a-fork.md). It also showed with real processes, on this release before its fix and on 0.8.0. Copy every data folder, and cut the power of the idle controllers ten times. Put all the copies back, and drain a spine. In the next power cut, one disk of the abandoned history returns.
That disk led, the drain was gone, and `status` was healthy.

After a power cut, a branch is known to have committed only if a proposal follows it. With none, the disk did not count as out of sight, so the higher term won.

The reviewer's first idea was to count the oldest of eight branches as committed. That turned all six losses into stalls, and passed all 305 tests of consensus. But it has a cost that none of them shows.
If appends are lost for three seconds after one power cut, while votes pass, one replica stores eight elections that never commit. Nobody was elected after that, with every disk intact, in 12 of 14 such cases. Without the idea all 14 resume.

**The fix that was kept** adds an empty fragment to an idle log. The reviewer suggested it, but did not write it. With it, none of the 726 clusters loses an entry, 16 elect nobody as the manual says, and all 14 cases of lost appends resume.
The real processes now stop, and name the folder to move. By reading, the fragment comes only after the term's first entry has been applied, and neither the applier nor the keyring's look-ahead takes it for a payload.
It was not tried beside a snapshot or an upgrade. An abandoned history that ends in failed elections still wins, and is listed as open.

## A dry run under a ration (5121)

By reading, it is safe: only the copy's marks are cleared, and the real request judges for itself. It can now say `done` of a change that will wait, since held-back pairs count as evenly spread.

## Two reproductions whose steps changed

| Bug | The copy | Verdict |
|---|---|---|
| 2110 | Adds `--destroyed` to the two forced resumes of the lone replica | **The same check, and it passes**, with either wrong date. The option only skips the refusal, and is not stored. The original stops at that refusal |
| 2451, orderly | Gives `cluster restart` `--timeout-s 10` | **The same check, and it passes, but it shows nothing.** The restart is refused, as the traffic does not fit elsewhere, and 0.8.0 refuses it alike. With today's wait of 60 s, it happens only after the traffic has ended |

With `--force` the restart does happen, and nothing is dropped afterwards. The form that kills the switch passes too. Each was run once.

## As a user

All are rehearsals, on seeds or traffic chosen for this review, and with the program as it was at 784918dc.

| Trial | Before | Now |
|---|---|---|
| 15 drains of a rotor, under one sender's bursts and pauses | 6 end, and then drop through a long burst | Those 6 wait until the traffic ends. In the five that were looked at, a failed trial drops for about 60 ms: 0.01 to 0.2 GB, against 0.5 to 14 |
| The 5 of those that are harmless and end under traffic | 0.9 to 2.2 s | **Three take 5.4 s**, and two are unchanged |
| 15 drains of a ToR beside such bursts | No drops | The same, at the same times |
| `training` with notices, a reservation and a drain, at 32 ToRs, with moves of 50, 200 and 1,000 ms | No drops or dark packets | The same. The drain ends up to 0.2 s later |
| The wait of that reservation, on 12 seeds | 0.4 to 2.1 s | 0.2 to 2.9 s. Four are slower by over 0.3 s, and three faster |
| `bench/slow_optics.py --tors 32 --seed 88301 drift shift training bursts`, without notices | Not run | 99 to 101% of a fixed wiring, at all four speeds |
| `bench/overload/overload.py 171 --tors 256 --seconds 1.5 --engine fast`, seeds 88401 to 88403 | Over 1% of lasting pairs never lit | Their p99 is 19 to 35 ms, with 2% fewer to 9% more useful circuits |
| One and four threads, at 256 ToRs, on both engines: `squeeze`, slow optics, and short plans | Not run | Every file is identical, in all six |

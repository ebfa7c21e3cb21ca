# The lead goes to the replica that loses least time

## The problem

[The first rule](slow-switches-and-leaders.md#leaders) compared one second of stalls. That was both too hard and too easy to meet.
Where all replicas are noisy, a leader that lost 40% of its time kept the lead for seconds ([4681](bugs/4681-a-stalling-replica-takes-the-lead.md)). Where all have spells, each spell moved it ([4622](bugs/4622-a-crowded-machine-keeps-passing-the-lead-on.md)).
And nothing chose *among* the voters, in a hand-over or an election.

## The rule

Each replica keeps one figure, its lost time: stalls beyond 4% of its time, fading over 8 s. A leader leaves when it has lost half as much again as a voter, and the price of a hand-over besides.
The price is 200 ms. It triples with each leader that goes while it stalls, and halves every minute. The same figure picks the successor, and orders the turns of an election.

By arithmetic, a sum reacts in proportion to the harm: in half a second to a leader that loses half of its time, in about two to one that loses a quarter, and never to one that loses a twenty-fifth.

| Option | Outcome |
|---|---|
| Remember each replica's worst second for a minute | Not built. It ends 4622, but one bad second would bar a voter that is calm on average, which makes 4681 worse |
| A mean over a minute, with a fixed margin | Not built. By arithmetic, a leader that turns slow beside voters that lose 3% would stay for 5 s, and spells would still move the lead |
| A price that falls only while the leader is calm | Not built. It needs no separate rule for stalls that come with the lead, but on noisy machines it never falls |
| Each candidate waits in proportion to its own stalls | Not built. It needs no messages, but where all are noisy it delays every election |
| Leave elections alone, and let a bad winner hand over | Not built. It costs a second term, and 150 ms under the worst replica |
| **A fading sum, a rising price, and turns by class** | Chosen |

Voters already ask each other for echoes while any link is late, so they learn each other's figures from the answers. For turns, figures count by powers of two, so that all find the same order. If they disagree, two stand at once, as after any late timer.

**Consensus gained one input,** the order of turns. `spec/restart.pml` lets any replica campaign at any time, so it already covers every order, and only its comment changed.

## Measured

In simulated time, five replicas stop for 5 to 60 ms at a time. A cell counts the seeds, of 20, on which the outcome was exactly as wanted. The election timeout is 200 ms.

| Time lost, the leader's first | Wanted | Before | Now |
|---|---|---|---|
| 40, 32, 26, 25, 15% | The last leads within 4 s, and that is the only change in 14 | 5 | 15 |
| 25, 10, 17, 2, 12% | The fourth leads within 3 s, after one change | 1 | 16 |
| 0, 40, 30, 0, 30%, and the leader dies | The fourth wins the next term | 0 | 20 |
| Each in turn loses half of a second | At most two changes in 45 s | 1 | 20 |
| Three leaders in a row turn slow for good | They leave within 1, 3 and 12 s | 19 | 20 |
| A successor is slow from its first second | It leaves within 61 s | 13 | 20 |

In the nine misses the lead also left the slowest, but went to a voter that loses more than the calmest. The choice rests on a second or two, in which a replica has only a few stalls.

**What it costs.** Where a leader loses half of its time, a second hand-over within a minute takes up to 3 s where it took half of one, and a third up to 12.

## Wrong guesses

- I meant the rising price to replace the rule that stalls which come with the lead move it no further. But by arithmetic it only spaces the moves out. That rule stays, and now counts only what a replica did not have as a follower.
- With that rule a successor that turned slow in its first second stayed for ever, which one of my own tests showed. It now lapses after a minute.
- Picking the successor by its figure, and not by its class, changed neither count.

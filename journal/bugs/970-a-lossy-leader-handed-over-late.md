# 970. A leader with lossy links handed over late

**Found by** a model that recorded clients' requests while a fifth of the leader's data waited 12 ms. The leader handed over after 3.1 s, where the aim is 0.5 s.

It was no rare case. In 18 more spells of 1.7 to 6.3 s, it handed over in 4, after 0.9 to 4.2 s. Meanwhile p50 was 27 to 30 ms, against 16 to 18 before.

## Causes

1. The leader's mean round trip had to be twice a voter's worst, and 3 ms more. Under load every trip took 4 ms, and the losses made that 10. But a retarget takes several trips, so most were held up.
2. The leader hurried its rounds only when an answer went from under 3 ms to over. Links that always took 4 ms were timed every 60 ms whatever happened, so seven rounds of silence took 420 ms.
   That may be the cut that was once mended only after 405 ms. Now any answer that turns 3 ms slower hurries them.

## Options

A lost packet shows as an answer that straggles behind the others of its round: 39% of a lossy leader's did by 8 ms, and none of a healthy one's. Rules were tried on the logged round trips of real clusters, some of them starved.

| Rule | Result |
|---|---|
| Stragglers by 3 to 4 ms, summed against the voter's latest figure | Up to 8 needless hand-overs in 20 s on four cores |
| The same, with the links to followers | Up to 20 in a minute |
| Stragglers by 6 to 7 ms, without the worst link, against the voter's latest | Up to 10 in a minute |
| Against its worst of a second | None in those logs, and 0.2 s to hand over. But live, at a load average of 110, 12 runs had 10 hand-overs with no link cut |
| Against twice its worst, or the mean of all voters | Hardly safer, or up to four times as slow on a starved machine |
| **Against its worst, for more rounds than the gauge keeps** | Built. Ten rounds in place of eight missed 500 ms in the simulation |

A link that turns slow for good first looked like stragglers too. So late answers count only once a prompt one follows, and not after a hand-over for delay that brought nothing.

**Tests.** `BadLinks.SoDoesEachWhoseLostPacketsAreSentAgain` and `SoDoesOneThatIsCutFromSwitchesThatWereNeverNear` failed first. Three more hold that other losses move nothing, or move the lead once.

## On a crowded machine

The final rule was timed only on a machine of 32 cores that other work crowded. These are fresh seeds of `record --with links reservations --episodes lossy_leader`, whose spells last 2 to 6 s.

| Load average | Milliseconds to the hand-over | Spells with none |
|---|---|---|
| 50 to 90 | 227, 229, 255, 267, 268, 342, 354, 389, 2,088, 2,567 | 0 |
| 100 to 150 | 306 | 6 |
| 50 to 250 | 494, 842, 1,020, 1,204, 4,255 | 3 |

Logged rounds from a load average of about 20 gave at most 373 ms in 13 spells, under rules on either side of this one. They are among those that it was tuned on.
The misses were not traced. Either the voters' own answers straggle as much, or noise keeps a successor from ever doing twice as well as the leader that left.

Twelve cuts and flaps, at 94 to 150, were mended after 8 to 228 ms in ten runs, and after 369 and 382 in two. No need waited over 204 ms. Three hand-overs in ten of those runs had no fault behind them.

`BadLinks.SoShouldOneWhoseLossesHideAmongEveryonesStalls` was expected to fail. In it half of every replica's questions are 10 ms late, and the lossy leader stays past 500 ms, so the first guess is enough to cause a miss.

## The kernels' count

No timing can tell a resend of 12 ms from a stall of 10. But both kernels count what they send again, and they acknowledge whether or not a process runs.
The transports now add those counts to each answer. The share of resent packets is weighed as stragglers are, in a sum of its own, so a voter's stalls no longer excuse the leader's losses.
It is a share, and not a count, because a leader's connections carry more.

**Cost.** 17 bytes and two system calls for each answer.

**Tests.** `BadLinks.SoDoesEachWhoseLossesHideAmongEveryonesStalls` replaces the expected failure. It has the same stalls, losses and 500 ms, ten times in a row, and its simulated kernels count their copies. Two more hold that shared losses move nothing, and that those which come with the lead move it once.

**Not shown.** The histories' `lossy_leader` delays bytes in a relay and loses no packet, so it still depends on stragglers.

## A hand-over after the fault was over

`BadLinks.ASilenceThatComesWithTheLeadMovesItOnceInASecond` had lost its last lines, which heal the links and wait. With them back, it failed. A leader that has to stay for a second had stopped hurrying its rounds,
so it then judged by questions up to 420 ms old. It now hurries for all of that second.

# 5163. Idle power cuts hid a fork, and a confirmed drain was lost

**Found by** a model that reviewed the fix of [5161](5161-an-old-disk-at-the-edge-of-sight.md), with 726 small clusters of old and abandoned disks. 0.8.0 has it too.

**How it showed.** The replicas lose power nine times or more, with nothing proposed in between. Every folder is then put back from an earlier copy, and a drain is `done`.
In one more power cut, a disk of the abandoned history returns. It was elected, the drain was gone, and `status` said healthy. Real processes showed it too.

**Cause.** A log that lists none of another's [branches](../branches.md) cannot be compared with it, and must not win alone. That rule applied only if the oldest listed branch was known to have committed.
After a power cut, only a later proposal shows that. So the two logs passed for one history, and the higher term won.

**Fix.** A leader whose log has two branches with no proposal after them appends an empty fragment, which applies nothing. So an idle log always knows that its oldest listed branch committed.
Nobody leads in the case above, and `status` names the folder to move, as it did when the abandoned history had writes. No format changed.
`spec/branches.pml` was given a bounded list first, which it lacked. It takes each branch as known to have committed, and `OUT_OF_SIGHT_IS_BEHIND` is this bug.

| Not taken | Why |
|---|---|
| [Apply the rule whether or not the branch is known to have committed](../paths/out-of-sight-is-always-a-fork.patch) | I built this first, and all 315 tests of consensus passed. The reviewer then let votes pass and lost all appends for 3 s after one power cut. The winner stored eight elections alone, and nobody was ever elected again, with every disk intact |
| The same, but let the majority win over such a disk | It would lose requests if that majority were old copies, and the disk the only true one |
| Have the winner drop an opening entry that no majority holds | It may carry a forced resume or new lineages, and a ballot does not record the voters' logs. Not built |

**Still open.** An abandoned disk can end in so many elections that *failed* that none of its listed branches has a proposal after it. That takes seven or more in a row.
It then looks just like the winner's disk above, and wins. So does an idle log of 0.8.0 that no later release has led. The third option would end the first of those.

**Tests.** `LoseNothingToAnAbandonedHistoryOfPowerCuts` tries 2 to 11 power cuts, and failed from nine on without the fix. `ResumeAfterMoreFailedElectionsThanALogLists` is the reviewer's case against the first option.
`LoseNothingToAnAbandonedHistoryOfFailedElections` is expected to fail.

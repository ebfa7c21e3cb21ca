# Seeded fault simulation

## The problem

The promises must hold under faults that a test cannot list by hand, and the checks must not take the product's word for
anything: a replica that wrongly believes an entry committed also says so.

## What the checks may see

| Option | Why it was or was not taken |
|---|---|
| Read each node's state and counters | A bug that fools the node fools the check. Used only as a second opinion: the optics' dark count, and the ledgers under audit |
| Judge by outcome: was an acknowledged schedule ever lost? | Needs the bug and then the right crashes on top. Kept, but not relied on |
| Rebuild the truth from messages and disk writes | Taken. A commit with no majority behind it fails the seed at once, whether or not it is lost later |

The difference shows in the planted bugs. Counting an unsynced entry, which breaks a rule that the check can see, is
caught by seed 1. Trusting an old disk breaks no such rule and must end in a real loss: that took 142 seeds.

Clocks, the wire format and observation are a wrapper around each node, in the tests. The shipped simulator has only
hooks for what the network and the disks do.

Each seed runs in a forked process, so an assertion or a hang is one failure with a replay command. A seed takes about
45 ms of CPU, and no function is above 4% of it.

## Chance was not enough

Each seed uses a random subset of the faults and roles, and half the faults wait for a named message. With only that, 2
of the planted bugs survived 200 seeds:

| Bug | What it needs | After adding that as one fault |
|---|---|---|
| Accepting a stale token | The old leader's command must arrive after the new token, but before the new leader's whole matching, a gap of one round trip | Seed 1 |
| A restarted switch not waiting out old leases | A host must miss both the death and the refusals of the new boot | Seed 29 |

So the planted bugs improved the faults as well as vouching for the checks. All 23 were then caught, 20 of them within
100 seeds. The hardest is a switch that ends its leases at half time, at seed 168 in one run and 1,180 in another, so an
error as small as the margin for drift would probably pass. Seed numbers here are those of the day: any change to a role or
to the faults shifts them.

One known bug is not among them. The Spin model found that a repeated opening could revive a dead boot's session
(`handshake.md`). That code passed the 490 seeds that it was given here.

## What it found

No seed broke a safety promise in the product. Every bug was a stall, or a wrong answer to a client.

| Bug | Seen in | Fix |
|---|---|---|
| A receiver held a flow's bytes until its own clock reached the start that the source had stamped, up to an hour | A third of seeds | Clamp the time on arrival |
| A new leader waited for an inherited schedule's start by the old leader's clock | 7 of 922 | Store when it was proposed |
| The policy evicted an operator's circuit between draft and stage, and the schedule was reported done | 4 of 8,000 | Lock its ports |
| Leaders that were simply killed raised the election timeout 128-fold, so a healthy cluster had none for over a second | 10 of 5,000 | See below |
| A feeder that gave up on a cut-off host counted as refused what the host had accepted and delivered | 17 of 500 | Keep asking, and fence older batches on reconnecting |

The backoff took two tries. Cutting it after any quick election left 1 seed in 6,000, in which elections failed because
voters kept dying. Longer waits cure only slowness, so past fourfold the timeout now grows only when a message of an
earlier term arrives late. The feeder took three: each fix left a rarer order of late answers, 1 in 6,000 and then 1 in
10,000.

After these fixes, 200,000 seeds ran in 8,058 s of CPU, on a build close to `dc56b25` but not the same: seed 10,954 takes
another course on a clean build of that commit. Two failed, 10,954 and 89,862. Both were put down to the checks, as told
below. In that run no fault waited for an
operator's request: the count of rare paths showed the gap afterwards, and later runs of 5,000 seeds cover it.

## Where the checks were wrong, or were relaxed

- **Clock jumps.** The hope was that promise 1 would hold across them. It does not, and the design never said it would:
  a switch whose clock jumps ends a lease early, and moves a port that a cut-off ToR still uses. That was excused from
  the start for circuits lit before the jump, and had to be widened to a lease after it (seed 10,954). A ToR whose clock
  jumps can also give a circuit's first frame too long a span, which the optics count as dark (2 of 8,000 seeds). That
  count is excused, while the independent check of the ToR stays on.
- **Time to refuse.** The first limit was five election timeouts, which is stricter than the promised second. No seed
  had failed it. It became the second, scaled by the timeout, and some faults became long enough to reach it.
- **Stacked delays.** A probe was expected while two faults, one after the other, still held its links up (seed 17,563).
  The check now adds their delays.
- **Acknowledged bytes.** The ledger first had to equal the bytes acknowledged at all times. When hosts began to answer
  only every few milliseconds, that became at least as many, and equal once healed. The second half found the feeder's bug.
- **An entry that was never sent.** The log check learnt entries only from messages, and lost the thread at one that a
  leader stored as it fell (seed 89,862). It now reads them from the disks too.

## A second reading of the checks

Each amendment above was then read against the promises, apart from the work that made it.

| Amendment | Verdict | Now |
|---|---|---|
| An entry that was never sent | The check was wrong. Seed 89,862 fails at `dc56b25`, and passes there with only the checks changed | A stored entry must also equal every other copy of it |
| Stacked delays | The check was wrong: the simulated network does add them | Unchanged |
| Acknowledged bytes | Follows a change in the product. Weaker only for a host that dies, which the promises page states | Unchanged |
| A switch's clock jumps | Outside the promise, but excused too widely: circuits lit before any jump were never checked again | Only sending within one lease of the jump is excused. Seed 10,954 sent 23 ms after it |
| A ToR's clock jumps | Too wide: it switched off the optics' count for the switch's whole boot | Only the packets of the backdated frame may be counted |
| Time to refuse | The first limit was stricter than the design, but the second, 33 timeouts, outlasts nearly every fault | Two timeouts, doubled for each further term that the replica has met, plus three; at most 33 |

The last is still weak. A leader that never notices the loss of its majority passed it for 3,000 seeds under the loose
limit and 600 under the new one; convergence catches that bug by seed 2. A replica that stays silent is caught by seed 30.

**Could the product survive a jump?** A switch could refuse to count time by which a tick comes late, as Raft's pacer
does. But a jump shorter than the sweep interval, up to an eighth of a lease, would still look like time passing, and the
margin is a thirty-second. Jumps add up, and one during a move also shortens the dark time. So the excuse would have to
stay. It was not built: live nodes read `CLOCK_BOOTTIME`, which does not step and counts through a suspend.

**What the simulation had missed.** Reading the controller led to four bugs that no seed had found, each shown
by a failing test:

| Bug | Why no seed failed | Now caught by |
|---|---|---|
| What was left of a replaced schedule undid a staged one, which was still called done | A circuit only had to be in some epoch | Seed 108 |
| After a whole matching, as at a switch's restart, a schedule was done while its circuits were dark | `done` was compared with the log, never with the switches | Seed 108 |
| A change or pin for a dead switch could not be withdrawn, and held up all later schedules and pins | Every switch comes back | `tests/sim/operating_test.cpp` |
| A second halt could be missed after the first was cleared | No seed halts | `tests/controller/switch_links_test.cpp` |

The second was a surprise: it appeared only when the test for the first still failed after its fix.

No seed runs two boots of one host at once, so a switch that hands the old boot's circuits straight to the new one passed
3,000 seeds. `spec/handshake.pml` now has an old boot that keeps its circuits, and fails on that bug.

**Seed 946** once failed to converge, with no leader. It does so again on a rebuild of that tree, still fails with the
feeder's fix (`cc01be4`), and passes with the second change to the backoff (`86453c2`). Later trees pass it even without
that change, as their seeds take another course.

## Long runs

Each is of 200,000 seeds, and took 69 to 91 minutes of processor time: 6 to 20 minutes on 8 to 12 cores.

| First seed | Commit | Failed |
|---|---|---|
| 1 | `382af83` | None |
| 200,001 | `245d33e` | None |
| 400,001 | `4fd3f61` | 496,863 |
| 600,001 | `0f9b0ca` | 773,777 |
| 800,001 | Just before `5e4f0ba` | 908,161 and 984,040 |
| 1,000,001 | `ff1c099` | 1,073,015, where it stopped |
| 1,200,001 | `a4c54ef` | None |
| 1,000,001, again | `a4c54ef` | None |
| 1,400,001 | `087991e` | None |
| 1,600,001 | `2f5de4f` | 1,787,704 |
| 1,600,001, again | `5d8fa67` | None |
| 2,000,000 | `d0212ec` | None |

**Seed 1,787,704** elected nobody for a second after all had healed. The election had to be unanimous. Two candidates' trials both
waited for the same voter's loyalty to end, passed within 0.1 ms of each other, and split the vote, five times running. A replica
makes way for a better rival only once a term, and that had been used up. Now a trial that has passed unanimously waits two heartbeats
if such a rival is still asking. Doing so in every election slowed an ordinary failover, which a test caught.

**Seed 496,863** was the check's fault. A leader died with a request in hand, 24 ms into the 60 ms that it was allowed at
the least, and was back within 1.5 ms. No review saw it down, so the new boot was held to the request. The check now forgets
a node's requests at each boot, as it already did when it saw one down. With only that changed, the seed passes.

**Seed 773,777** was the product's. The network repeated old replies up to 100 ms late, and the leader took each for a sign
of life from followers that had died, so it did not step down and refuse. Only a reply with a newer round or more entries
counts now.

**Seed 908,161** was a race in the test. A pin reached the leader 11 ms before the healing, and committed 36 ms after it. The
test had just drawn its last schedule, which was then rightly called invalid. Now, if that schedule is invalid and clashes with
a pin that the checks have seen commit, it is sent again without that part, within the same deadline. With only that changed, the
seed takes the same course and passes.

**Seed 984,040 lost a committed entry**, and was the product's. `stale-membership.md` has the fix.

**Seed 1,073,015** was the fault of the check that came with that fix. A leader with a slow disk held a change of members in its
snapshot before its log had reached it, and the check counted only log records. With only that changed, the seed passes.

**No seed could find** that flows were named by their trace line alone, as each seed replays one trace. Half of a flow that had
lost a note ended the next replay's flow of that line, after 63 ms in place of 249. A flow still running from an earlier replay
was also recorded as the new one's. A flow's name now includes its start. Expiring the halves would have cured only the first,
and a true half can wait for any time.

**No seed found** that a pin on a circuit already lit was `done` at once, while a stage planned before it could still move
that circuit. The checks require pins only once all has healed. It was found by reading, and is held by
`tests/sim/operating_test.cpp`.

## An election that nobody can win

Seed 53,150 on `f8e1f5e` never elects a leader, though every machine is back. All replicas have restarted, so the vote must be unanimous. Replica 0's last entry, which never committed, makes learner 4 a voter.
Replica 4 holds a later log, from a leader that then lost its disk, and is no voter by that log. So 4 refuses 0 and may not stand itself, and 0 refuses the other voters, whose logs lack that entry.
Nothing is lost, but the cluster waits for good, and says only that an election is under way.

Seeds 1 to 200,000 on that commit had seven other failures, all of a ToR whose queue never drained. They pass with the fix in [link-model.md](link-model.md#a-host-whose-clock-is-behind), but the 200,000 were not run again.

The election became [bug 14](bugs/014-no-leader-after-add.md), which has the fix.

## Seeds of the forced resumes

A sweep of 0.6.0 had nine failures in seeds 11,750 to 200,000. Three repeat the cases below, and pass with their fixes: 170,955, 179,331 and 198,643.

**Seeds 88,379, 111,123 and 141,147** were the product's: [bug 275](bugs/275-emptied-replica-gets-the-old-log-back.md), [bug 284](bugs/284-readded-founder-unseats-every-leader.md) and [bug 293](bugs/293-old-disk-advises-forcing.md).

**Seed 68,953** looked like a lost entry, and was the fault of the trial. It forces a resume only when the replicas that it keeps hold all that has committed, so that no check has a loss to excuse.
Here both followers had acknowledged an entry, and their answers were on the way to the leader, which was kept, and whose own write then failed. The trial asked only what the leader knew to be committed. It now also
asks what a majority has acknowledged. I first suspected that a boot had read the entry and a later one had lost it; printing each boot's log showed that none had it.

**Seed 72,011** ended with no leader, because the trial ignored the answer to its `force-resume`. That was "replica 5 is not gone: it has just been heard from", 250 ms after the cut. The survivor had been an idle spare
through four terms, so its timeout had grown. The refusal is safe, and passes by itself. The trial now repeats the order for up to a second on that answer, and fails on any other refusal, which it used to pass over.

**Seed 149,397** went beyond the promise. One of three voters had a damaged disk and had stored the whole log again, but its leader fell before it could count again, so the disk kept its mark. A second voter then lost its disk.
The cluster rightly asked for `force-resume`, and had lost nothing. The faults now count a replica as without its data until that mark is gone, as the manual does. With only that changed, the seed passes.

**Seed 1,625**, on `28b86e55`, ended before its last schedule was done, and was the operator's luck. Of seven replicas one led and four were off. The trial's operator sends seven tries in ten to the last leader that it heard of, and the rest at random,
and in a whole second none reached the leader. The last schedule now goes to every replica, within the same deadline. The requests under faults are sent as before.

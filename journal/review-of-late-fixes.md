# Review of the late fixes

A model that wrote none of these changes read them, and the verbose log of fault seed 4999. It built and ran nothing, so each verdict rests on reading and arithmetic.

| Change | Verdict |
|---|---|
| 3d36e028, a longer limit for the trial of long stalls | **Not justified yet. It may hide a fault** |
| 1dc6a1dc, a trial awaits traffic no longer than its peaks last | Safe, but it bounds the symptom, and the cause is open |
| ad294563, the wake-up of a host that is catching up | Right |
| be254e6f, the costs of the test of dense notices | Acceptable, but a little looser than it says |
| 304105e8, a start on a crowded network | No harm found. Not measured above 20 hosts |
| 331e4229, the search's test | Right |

## The longer limit (bug 4863)

The doubt was right. [The fault](bugs/4863-a-trial-awaited-traffic-whose-peak-was-forgotten.md) has since been fixed, and the limit restored.

**The manual's upper bounds do add up to more than a second.** A change may wait five leases for its peak, and a trial may then wait for traffic. But that second wait needs a lull, and this seed should have had none by then.

| Time, ms | Seed 4999, with a lease of 112 ms and a window of 60 |
|---|---|
| 453 to 464 | The first trial, which fails |
| 500 | The faults and the offered traffic end. No circuit changes after this |
| 968 | The second trial begins |
| About 1,100 | By the code, the peaks and the history of totals, which both span 560 ms, hold only zeros |
| About 1,200 | So the trial should have passed |
| 1,510 | The old limit. The circuit still rests |
| 1,588 | The new bound on the wait for traffic lets it pass |

With only zeros, `TrafficHistory::is_busy` is true, `in_lull` and `has_paused` are false, and `resumed_at` is long ago. So `rest.loaded` should grow again. The bug's entry says that it stayed at 39 ms, and that the reason was not traced.
The two waits are for the same traffic, which ended at 500 ms. They should overlap, and not add up.

Either some demand was still reported a second after the traffic ended, or the trial stopped counting. This reading did not find which. The fabric has a judge, so its copy of the peaks, and `weighs_traffic`, are worth a look.
Until that is known, the test has not been shown to be wrong, and the old limit may have caught a real fault. That fault would cost time and no data: up to 5 s for a change at the default lease.

**Is the new limit as strict?** In leases, yes: 12, against 20 to 30 in the other trials, whose limits are unchanged. In time it is 1,152 to 1,536 ms, or 15% to 54% looser, though only the lease is longer in this trial.
It also lengthens the wait for the last schedule, which this seed gave no reason to do.

**What to do.** Print `weighs_traffic`, `saw_start`, the total traffic and the sum of the peaks in `count_quiet` from 1,100 ms on. If real demand explains the lull, record that, and the limit can stand. Otherwise fix the cause and restore the second.
If neither is done, restore the second, and list 4863 as open with this seed as its known failure.

## The bound in `Trials::count_quiet`

It has no effect with a lease of a second or more. The span is then 5 s, so the new condition is the one that already ended the trial.
With a shorter lease, a trial still needs a quiet window, settled queues and fresh counts, and still fails at a drop. The trial of a rerouting drain has the same bound.

Its cost is to the tests. In the other fault trials, a lull that never ends is now cut off after about 300 ms, so they can no longer show it. Bug 3292 should stay open.

Two sentences need a change:

- `docs/internals/planning.md` says that a trial "waits for the traffic, for up to five seconds". It should add "or five leases if those are shorter". It also says "under heavy load", but after a failed trial that wait applies at any load.
- `tests/faults/README.md` says "A second after the healing" in its row for convergence. If the longer limit stays, that row must give it.

## The wake-up (bug 4862)

`released_until` sets no bound from the moment of catching up, so that moment is the first at which a later step can go. A host that never held a step gets the same answer as before.

## Dense notices

This is no fault test, its limit is unchanged, and the manual gives the shortfall. Setting the costs is a fair way to keep testing for an idle planner.

They are not exactly the old costs. A step of 7 ns undoes the board's factor of three, but the placer's factor is one and a half, so a unit of its work costs 10.5 ns where it cost 20. The share is 0.85 where it was 0.81, against a limit of 0.8.
So "the code lost nothing" is likely, but not shown. Bug 381 gave 0.43, and should still be caught, though the journal records no run with its fix taken out.

The "only a third" in `docs/known-issues.md` is a rehearsed figure, and should say so.

## The crowded start

- **An uncrowded network** is not affected, as both changes act only while a connection takes turns. A connection whose handshake takes over 20 ms does so for up to 10 s, even if it is only far. Connections to devices keep their settings.
- **A real failure** is noticed by silence and by leases, whose times are unchanged. Heartbeats between a host and a gateway go no later than before. The journal gives the costs: in a crowd, a cut of 1.4 to 2.5 s may need a new dial, and a dead peer's connection may close 1.5 s later.
- **At 500 machines** the effect is unknown. A host and a gateway no longer slow down as the round trip grows, so they lose the bound of one write in flight. In a deep jam each such connection makes about 28 writes a second where it made 4, which is 12,000 more for 500 connections.
  That is small beside 800 packets a second for each host at rest, but could lengthen a jam. Claim no gain at that size.

## The search's test

Its old expectation, that the fixed wiring takes a dark time, holds only on quick optics. It now sets those, and keeps every assertion. A new test covers slow optics.
The change makes the rival stronger, so it does not flatter the policy.

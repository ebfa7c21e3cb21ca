# 3047. Beside relays, a dry run can misjudge the losses

**Mostly fixed, and still open** for about one request in a hundred. It is what is left of bug 2213.

**Found by** a model that tested the core, and measured by turning relays on in `RandomDryRuns`.

**How it showed.** In 600 random requests the outcome was always right. In 26 the bytes dropped were off by more than a factor of three, and 8 of those said 0.

**Cause.** The planner's estimate places traffic in one pass. ToRs move what a full rotor relay loses onto circuits, in three rounds, which leaves about a third of it. And such routes overfill other slots, which sums for each ToR do not show.

**Fix.** Up to 128 ToRs, the first wiring, the last, and any that lasts 100 ms are put to the link model of rehearsals. The command line hands it to the dry run, as it lies in a higher layer.
A dry run of real ToRs no longer counts on relays, as their planner does not.

**Not taken.** A factor for those rounds in the estimate would have mended only the figures that were too high.

A first version still said 22 Gb/s for 6. I blamed the model's several solutions. In fact I had left out the spare room that a sender takes when it is behind.

**A second round.** Of 400 more duplex cases, 14 disagreed, and two of those in the outcome. The dry run told its trials of drops only while a circuit rested, after a fixed 80 ms, and not at all on a fabric that drops anyway.
So the trial of a ToR's drain always passed, and a failed trial's losses were three times too high. Trials now hear the modelled drops and queues 10 ms late, whatever is being tried. Brief wirings go to the link model too, for half of its work.
That mended 8 of the 14, with both outcomes and every figure of bytes.

**What is left.** In the other six the fabric drops 4 to 11 Gb/s before the request, and the dry run lets a link go that the leader keeps. The leader's peaks were a wrong guess, which found [3090](3090-a-dry-run-had-no-peaks.md).
Their drops fall when the wiring is disturbed, so I suspect that the link model, started afresh, finds another steady state than the fabric is in. That is untested.

**Cost.** Up to about half a second more of processor time for a dry run with many steps.

**Tests.** `RandomDryRuns` holds bytes, circuits and reasons with relays on too. Seeds 90, 137, 143, 573 and 781 failed before. `OverloadedDryRuns` is expected to fail, and so is `FullRelays`, in which a new leader lets the link go.
`DuplexDryRuns` failed on the first version. `DryRuns.ItCountsOnNoRealTorToRelay` was not seen to fail first.

**A fix that was undone.** A new or paused planner, and so a dry run, lacks the survey of full relays. With a whole survey before each operator's change, all 401 duplex cases agreed. But changes then waited long after the traffic had gone: see [3218](3218-four-seeds-settle-late.md).

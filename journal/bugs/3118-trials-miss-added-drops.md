# 3118. Where traffic drops already, a trial can pass a removal that adds to it (partly open)

**Found by** the model that mended dry runs, in `RandomDryRuns`.

**How it showed.** By the link model, drops rose from 11.1 to 13.4 Gb/s in seed 3, and from 7.4 to 13.4 in seed 107, after trials that passed. Those two were not traced.
In a case made for it, a drained ToR lost 152 Gb/s for good, beside a pair that dropped 2,200.

**Cause.** A trial sees only the fabric's sum, and takes a rise of under an eighth for noise.

**Fix.** Where the fabric drops anyway, a trial also fails if the queues of a resting circuit's sender stand.
At first that held only if they had not stood before. A sender that dropped 114 Gb/s then lost 300 more, beside a pair that dropped 4,256.

The drain of a rotor or static spine was tried if the estimate put the rise under a thirty-second of all drops, and so added 196 Gb/s to 8,597. That allowance is now at most a thirty-second of one link.

**Cost.** On a fabric that drops, a sender whose queues stand keeps its circuits until its load falls, or `--force`. Each trial meanwhile adds drops for about 20 ms, at intervals that double.
The harmless drain of a rotor port can wait too: [3215](3215-rotor-port-waits-beside-an-overload.md).

**Open.** A rise of under an eighth still passes where the estimate does not hold the change: at a relay, or if some sender pauses, so that the peaks are not trusted.

**Not built.** The same rule for each host's own count. One host's drops vary far more than their sum, so under shifting overloads harmless trials would fail for ever, as in [3175](3175-step-waits-on-an-overloaded-fabric.md). And a dry run has no counts by host.

**Tests.** `test_a_drain_adds_nothing_to_drops_elsewhere`, `test_a_drain_adds_nothing_to_a_senders_own_drops` and the steady case of `test_a_rotors_drain_adds_nothing_to_drops_elsewhere` were seen to fail first. Its pausing case is expected to fail.

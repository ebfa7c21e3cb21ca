# 3118. Where traffic drops already, a trial can pass a removal that adds to it (partly open)

**Found by** the model that mended dry runs, in `RandomDryRuns`.

**How it showed.** By the link model, drops rose from 11.1 to 13.4 Gb/s in seed 3, and from 7.4 to 13.4 in seed 107, after trials that passed. Those two were not traced.
In a case made for it, a drained ToR lost 152 Gb/s for good, beside a pair that dropped 2,200.

**Cause.** A trial sees only the fabric's sum, and takes a rise of under an eighth for noise.

**Fix.** Where the fabric drops anyway, a trial also fails if the queues of a resting circuit's sender stand, and did not before the first rest.

**Open.** A rise at a relay, or at a sender that dropped already, still passes. Telling it apart needs each host's own count. No test shows that.

**Test.** `test_a_drain_adds_nothing_to_drops_elsewhere`, which failed before.

# 3090. In a lull, a dry run said `done` for a change that the leader held

**Found by** a model that traced bug 3047.

**How it showed.** A pair had sent 270 Gb/s half a second before. The dry run let its circuit go, and the real request was blocked.

**Cause.** The leader judges by the peaks of the last five seconds, and gave a dry run only the present rows.

**Fix.** It gives the peaks too. The copy counts them as new, so it may call a change blocked that the leader would let go a moment later.

**Cost.** The leader's answer is up to twice as large.

**Test.** `DryRuns.InALullItGoesByTheLeadersPeaks`, seen to fail first.

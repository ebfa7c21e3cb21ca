# 3101. A dry run passed every trial

**Found by** a model that read the change which [tries a removal first](../try-before-removing.md).

**How it showed.** The leader held a circuit after three failed trials. The dry run let it go, and said that traffic would drop for good.

**Cause.** Its hosts counted no drops.

**Fix.** Resting circuits are left out of its losses, and it reports those as drops once they have lasted 80 ms.
Where the fabric drops already, its trials still pass. Reporting the usual drops too made it fail two trials that the leader passed, and the leader repeats them there without end.

**Cost.** One more question to the link model for each trial.

**Test.** `Trying.ADryRunForeseesThatItsTrialsFail`, seen to fail first.

# 197. `cluster restart` waited for a drained spine that was silent

**Found by** the model that wrote the manual.

**How it showed.** With a drained spine's process stopped, `cluster restart controller` restarted nothing, and named every host as not ready.

**Cause.** The command excused the drained node, but a host called itself ready only if every spine reached every host.

**Fix.** A host leaves out the spines that are drained, and the hosts whose ToRs all are. The second was the same mistake, and had not been reported.

**Cost.** None.

**Test.** `LastingDrains.HostsAreReadyWithoutWhatIsDrainedAndOff`.

# 404. An agent that once failed to mark its device never tried again

**Found by** a model that tested the connectors.

**How it showed.** A device failed its writes for a second as the agent made contact. Later the agent was killed during a slow Set. The next agent found no mark, did not wait,
and confirmed a circuit that the Set then moved. A Linux ToR sent up to 292 packets into the dark link.

**Cause.** The mark was tried only at the start of a contact. A failure was taken to be lasting, so that the next agent would fail too, and wait for that reason.

**Fix.** The agent reads the label each second. While the mark may be missing, every Set follows a try at writing it, the probe of each second too. That also mends a mark that an operator's edit,
or a stopped agent's late Set, has removed. `spec/device.pml` now makes marking a step of its own, and fails with `SET_WITHOUT_THE_MARK`.

**Not chosen.** Refusing a device until it is marked would stop one whose label can never be written, and its errors need not differ from passing ones.
Always waiting needs no mark, but takes the spine away for `timeout_ms` at every orderly restart.

**Cost.** One Get a second. A device that never takes the label gets twice the Sets, unless `label_path` is empty.

**What is left.** The wait is still skipped if someone else removes the mark between a second before the agent is killed and the next agent's start. An empty `label_path` avoids that.
By reading, it is also skipped if the device refuses the mark, accepts the Set that follows at once, and then takes the next agent's mark.

**Tests.** `DriverAndDevice.AMarkThatFailedIsTriedAgainBeforeEachMove` and `AMarkThatSomeoneRemovesIsPutBackAfterTheirText`.
`AMarkThatIsRemovedAsItsAgentDiesStillMakesTheNextOneWait` is expected to fail.

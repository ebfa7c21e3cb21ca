# 404. An agent that once failed to mark its device never tried again

**Found by** a model that tested the connectors.

**How it showed.** A device failed its writes for a second as the agent made contact. Later the agent was killed during a slow Set. The next agent found no mark, did not wait,
and confirmed a circuit that the Set then moved. A Linux ToR sent up to 292 packets into the dark link.

**Cause.** The mark was tried only at the start of a contact. A failure was taken to be lasting, so that the next agent would fail too, and wait for that reason.

**First fix.** The agent reads the label each second. While the mark may be missing, every Set follows a try at writing it, the probe of each second too. That also mends a mark that an operator's edit,
or a stopped agent's late Set, has removed. `spec/device.pml` now makes marking a step of its own, and fails with `SET_WITHOUT_THE_MARK`.

**Not chosen.** Refusing a device until it is marked would stop one whose label can never be written, and its errors need not differ from passing ones.
Always waiting needs no mark, but takes the spine away for `timeout_ms` at every orderly restart.

**Cost.** One Get a second. A device that never takes the label gets twice the Sets, unless `label_path` is empty.

**What that left.** The wait was still skipped if someone else removes the mark between a second before the agent is killed and the next agent's start. An empty `label_path` avoids that.
By reading, it is also skipped if the device refuses the mark, accepts the Set that follows at once, and then takes the next agent's mark.

**Second fix.** The mark is gone. It kept the one fact that promise 1 rests on in a field that anyone may edit and a device may refuse. Now an agent always waits, unless two
things agree. Its predecessor left a memo on this machine: "boot X, in generation G, stopped with every Set on this address answered". And the leader's command says that X is
the boot which the log admitted just before this one, and the generation is still G. Only admitted boots touch a device, so nobody drove it in between.

| Where to keep "stopped in order" | Verdict |
|---|---|
| An entry in the log | The agent would need a leader while it stops, so `heliostat down`, and any stop without a majority, would cost the next boot the wait |
| The data folder, checked against the log | If all folders are put back from one copy, the file and the log agree, and both are old |
| A memo in memory, checked against the log | Chosen. No copy brings it back, each boot empties it, and a machine that reboots has taken longer than the wait anyway |

The leader knows the earlier boot from its own proposals, so no stored format changed. A leader that is elected between an admission and the first command does not know it,
and the agent waits.

**Cost.** The first agent on a device waits `timeout_ms`, and so does one that has moved to another machine. Before, neither did if the label was clean. The Get of each
second, and the Sets for the mark, are gone.

**Tests.** `DriverAndDevice.AnOrderlyStopSparesOnlyTheBootThatTheLogAdmitsNextInTheSameGeneration` and its neighbours;
`test_an_agent_that_is_told_to_stop_leaves_its_successor_nothing_to_wait_for`. `spec/device.pml` fails with `ANY_RECORD_WILL_DO`, `TRUST_A_FORCED_LOG` and `RECORD_WITH_A_SET_UNANSWERED`.

# 429. `cluster restart` of a switch dropped traffic that a drain would have saved

**Found by** a model that tested the core.

**How it showed.** At 16 ToRs under all-to-all traffic of 90 Gb/s a pair, one restart of a demand-aware switch dropped 4.5 GB: 2.7 as `lease_expired` and 1.8 as `switch_down`.

**Cause.** There were two, and the report showed only the first.

1. Emulated frames pass through the switch's process, and it ended with frames in it and on their way to it. That holds for every kind of switch, and for a host that relays.
2. Nothing asked whether the other spines had room. A circuit that is needed was away for a lease.

A wrong guess: static and rotor switches seemed safe, as eight of them restarted under that traffic with no loss. They were idle, since circuits carried all of it.

| Option | Verdict |
|---|---|
| The command drains, restarts, undrains and applies the old wiring | A killed command leaves a drain, and with planning paused the circuits are gone for good. A drain is also invalid over a pin |
| A drain in the log that expires, with the circuits to put back | It needs a new entry, and a rule for each request that comes between the removal and the return |
| Tell the planner that the spine is down | Its circuits stay and its pairs get others. But the planner would take their traffic for overflow, and evict with less care; and a waiting drain gives up the circuits of a spine that stays down |
| **Never remove the circuits** | Built. There is then nothing to put back |

**Fix.** The command repeats a question to the leader. For as long as it does, the planner treats the spine as drained, but removes nothing, and says whether the traffic fits without it.
None of that is in the log: it ends when the command hangs up, or 3 s after its last question, and a new leader simply hears the next question.

The process then tells its peers that it is leaving. Hosts avoid it as they avoid a drained part, it closes their sessions, and it ends once every host has talked to it for `quiet_after_ms` without sending a byte, or after 2 s.
The agent of a real switch needs none of this, as light does not pass through it.

**Cost.** About 0.4 s for each switch. A fabric that is already overloaded now needs `--force`.

**Left as it was.** An emulated host is its ToRs, so their own traffic is lost while it is off, and no drain would save that. A gateway loses the frames that it holds, and has no drain either.

**Tests.** `tests/sim/restart_test.cpp` and `tests/e2e/test_restart_traffic.py`.

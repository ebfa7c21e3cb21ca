# 3268. An unforced restart took a needed switch during its agent's first lease

**Found by** a model that tested the operator's tools.

**How it showed.** With a lease of 10 s, an agent was started again, and its circuit carried traffic three seconds later. `cluster restart` then restarted it at once, 2.5 GB dropped, and it exited 0.

**Cause.** The command took "does not serve, and no device is slow" to mean "carries nothing". A new agent moves no mirror for a lease, and so does not serve, but it grants the circuits that it found.

**Fix.** The command asks the agent for its lit circuits, as `schedule show` does, since only a lit circuit is granted. Twins that restart out of turn pass the same check. [3267](3267-a-restart-took-switches-that-came-back.md) has the whole rule.
A flag in the record for grants would save a question, but would change the wire.

**Cost.** An unforced restart of such a switch waits for the first lease to end, so a lease near 60 s needs a longer `--timeout-s`.

**Test.** `test_a_needed_switch_is_not_restarted_during_its_agents_first_lease`, seen to fail first. The finder's case was rerun.

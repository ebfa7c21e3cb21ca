# 3298. A rotor port's drain dropped what its dry run said would fit

**Found by** a model that checked a record of clients' requests.

**How it showed.** 16 ToRs have three rotors, and ToR 6 sends 258 Gb/s to all. The dry run of `drain --spine 1 --tor 10` said `done` and no loss. The real drain waited, and dropped 9.3 Gb/s when forced.
With one of four rotors drained first, it dropped 13.5.

**Cause.** The dry run was right, and the emulated sender wrong. A host surveyed the rotor slots of its first ToR, and gave the result to all its ToRs that had no port out themselves.
Spine 1 takes ToR 4 to ToR 10, but not ToR 6. So ToR 6 lost one slot in 15 that it still had. The other way round, a ToR was credited with a slot that it had lost. A broken link to a rotor did the same.

**Wrong guess.** The finder and I both suspected `steady_losses`. But the running link model gave ToR 6 all 258 Gb/s too, while its sender dropped.

**Fix.** The shared survey leaves out no port, and each ToR corrects it for the peers that have one out (`Paths::slots_unlike`).

**Cost.** When outages change while a rotor port is out, each ToR looks at each such peer, and one that has lost a slot sums its slots again. That was not timed. With no rotor port out, no result changes.

**Tests.** `test_a_rotor_ports_drain_takes_a_slot_only_from_the_tors_that_it_serves` failed first. So did the case of `DryRunsOnFullRotors`, as an expected failure. The finder's script passes on real processes.

**Not checked.** One random run had `done` against a real wait, for a static spine beside two drained ports. Its finder did not repeat it, and nor did I.

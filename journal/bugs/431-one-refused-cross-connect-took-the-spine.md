# 431. One refused cross-connect took the whole spine out

**Found by** a model that read SONiC's gNMI server, which fails every Set with UNKNOWN.

**How it showed.** A device refused one cross-connect with UNKNOWN or ABORTED. The agent ended the contact, waited `timeout_ms`, sent the same Set, and ended it again.
Circuits that had nothing to do with it carried nothing.

**Cause.** A list of codes meant "nothing was done", and any other code meant "the whole device is in doubt". Both halves were wrong. A batch can succeed in part under any code,
and a failed Set puts only its own ports in doubt.

**Fix.** Every failed Set is judged by reading the configuration back, port by port. What has landed is kept, and the rest is undone in the session and tried again. A port that is found
in neither state is treated as a move that was given up. The code now decides only *when* the reading counts: at once if the device itself has answered, and after `timeout_ms` if a
proxy or a broken connection could have given that code. A Set that is seen to have landed whole needs no wait. Other ports go on moving throughout.

| Option for a Set that may land late | Verdict |
|---|---|
| Read back at once, whatever the code | Wrong: `spec/device.pml` with `JUDGE_A_SET_THAT_MAY_YET_LAND` confirms a circuit that the late Set then moves |
| Send no Set at all until it can land no more | Safe, but on SONiC one bad port would stop all moves for 5 s of every 12 |
| Retry at once, but only with the same contents | A late copy is then harmless. But every move of a lit port takes a second Set with other contents, which would wait anyway |
| Hold only its ports, and their old and new receivers | Chosen |

Halving a Set that may land late would take one wait for each halving, so its ports are retried one by one, and the good ones lose one `timeout_ms` in all. A port that has failed by itself stays
out of batches until it succeeds.

**A wrong guess.** I first meant to tell a lost election from a want of rights, which share a code, by sending an empty Set. An account that has turned read-only fails that too. The agent goes by
the message, and safety does not rest on it: an idle agent never learns of a rival until the state changes.

**A second one.** Where a reading gives no blocks, I took a port with its old peer for untouched. But the Set may have lifted its block and no more. The session then believed in a block that was not there,
and took a stale "tuned" for a new one. The tests with real threads never showed it. `FailingSets`, which runs in virtual time, did at seed 71,428. Such a block now counts as unknown, and 400,000 seeds pass.

**Of the same kind.** A device that answered a Set and left a lit port where it was lost its contact every 7 s. Now that port counts as failed, and is read back.

**Tests.** `tests/drivers/failing_sets_test.cpp`, `ACrossConnectThatIsRefusedWithAnyCodeCostsOnlyItsOwnPort` (all 16 codes), `SoDoesOneThatLeavesASetHalfDone`, the `flaky` cases of `LightPassesWhereverItSaysSoAndEveryMoveEnds`,
and `test_lit_circuits_outlast_a_refused_cross_connect_and_a_locked_configuration`.

# 986. A refusal of notices was forgotten

**Found by** `test_a_cut_off_replica_cannot_pass_on_the_withdrawal_of_a_revoked_token`, which failed 18 of 193 runs on a busy machine.

**How it showed.** A revoked scheduler's withdrawal, passed on by a replica that was cut off, ended `unknown` after 3 s, with that replica's advice to force a resume. It had no effect.

**Wrong guesses.** A new election, a stalled handshake, and the client's thread taking the signal that isolates the replica. A trace of the sender's replies showed that the leader had refused 150 times.

**Cause.** A replica's transport refuses a revoked requester by itself, and its receipt names no term. The sender read the receipt first, concluded that the leader had
fallen, and forgot what was in flight. The refusal then answered nothing that it knew of.

**Fix.** The sender takes the answer before it draws conclusions from the receipt. That holds for every outcome, and `not leader` still makes it look again. 0 of 133 runs then failed.

**Test.** `tests/operator/notice_sender_test.cpp`, which failed without the fix.

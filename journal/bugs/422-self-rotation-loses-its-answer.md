# 422. A credential that rotated itself could lose the answer

**Found by** a model that ran the live tests again and again. `test_revocation.py` failed once.

**How it showed.** `credential rotate operator` took effect at once, waited 30 s, and exited 1 with "the outcome is unknown". The same command could not be repeated, as its credential was revoked.
With the cluster and four clients on one core, that happened to 13 of 4,831 tokens that rotated themselves. With all cores, it happened to none of 1,061.

**Cause.** The leader answers such a client and then hangs up. A client asks for status every 50 ms. If it wrote that after the hang-up and before its next read, the write failed,
and it closed the socket with the answer unread. Any other client would ask again, but this one is turned away. Revoking oneself, and a restore that revokes its caller, end in the same hang-up.

**Fix.** A client whose write fails reads what has arrived before it gives up the connection. None of 5,004 rotations on one core then failed.

**Wrong guesses.** That the leader hung up before it answered, or that pacing held the answer back. It enforces the keyring after the answers, and clients are not paced.

**Cost.** None.

**Test.** `AClientThatWritesAfterAHangUpStillHearsTheLastAnswer` in `tests/live/transport_test.cpp`, over both kinds of socket.

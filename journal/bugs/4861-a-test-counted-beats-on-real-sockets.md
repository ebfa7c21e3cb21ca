# 4861. A test counted beats on real sockets

**How it showed.** `GatewayTest.BeatsShareOneFrameAndReachOnlyTheSwitchesThatItNames` failed in CI under the address sanitizer, on a commit that had passed the whole CI before.

**Cause.** The test sent one beat, and expected exactly one to arrive. But a beat is sent again when the first gateway changes, since the old one may be holding it. A host's choice is still settling just after it connects.
The product was right.

**How it was found.** The plain build passed 150 runs of 150, even when it was stopped at random for up to 60 ms. The sanitized build, whose handshakes are slower, failed 2 of 200 in the same way, both with two beats at the host.

**Fix.** The counts moved to virtual time, where they are exact. The new test also checks that two beats leave in one frame, which the old one's name claimed and nothing asserted.
A test on sockets still shows that beats pass both ways, name their sender, and reach no other switch.

**Others of its kind.** `scripts/checks/find_races.py` now stops tests at random. It failed the old test in 3 runs of 300, and found it again among all 310 live tests in 12 rounds.
The only other that failed there was `EventLoopTest.InAHurryItLooksAgainWithoutBeingWoken`, twice. That was the tool's doing: a stop interrupts `epoll_wait`, which a busy machine does not.

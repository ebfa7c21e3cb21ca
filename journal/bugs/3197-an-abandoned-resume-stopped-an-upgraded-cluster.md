# 3197. A forced resume that was abandoned stopped the cluster after an upgrade

**Found by** a model that tested the fix of [3166](3166-switches-from-copies-revive-a-leader.md). No release had it.

**How it showed.** A sound cluster of 0.7.0, in which a resume had once been forced and abandoned, refused every request after the upgrade.

**Cause.** That fix read the last accepted resume off the keyring that a process held. But 0.7.0 passed on the keyring of a resume which no switch had accepted.

**Fix.** The resume is a field of its own, as for [3196](3196-given-up-replicas-erased-the-witnesses.md). It comes only from a leader that the switches accept, so it starts empty after the upgrade.

**Cost.** None beyond that of 3196: twelve bytes in the file `keyring`.

**Test.** `SwitchRounds.AKeyringOfALaterResumeDoesNotStopALeaderByItself`. The tester's form of it was seen to fail first, with 0.7.0 itself, and passes now.

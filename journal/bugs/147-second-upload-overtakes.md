# 147. After an election, a second large schedule took the first one's parts

**Found by** a model that tested the core.

**How it showed.** With slow disks and paused switches, schedule A's last piece waited under a new leader, and B's first part overtook it. A ended `done` without its first 963 steps.

**Cause.** That of [bug 1](001-pin-during-upload.md): two requests in the log at once, each checked against a state without the other.

**Fix.** The same. A's last piece is now checked only when B's part has been applied, finds its parts gone, and has the client send them again, or give up while B is arriving.

The script that first showed it empties its replicas first, so it was rerun with the forced resume that empty replicas now need.

**Cost.** None.

**Test.** `OneThatAnotherOvertookChangesNothing` in `tests/controller/checked_entries_test.cpp`.

# 434. A ToR was called safe to switch off while its servers sent

**Found by** a model that tested the core.

**How it showed.** `status` and the live page said "Drained, and safe to switch off: ToR 9" while ToR 9 sent 400 Gb/s.

**Cause.** One field stood for two things: that the drain is done, and that the part carries nothing. For a ToR they differ, as no drain can move its own servers' traffic.

**Fix.** A drain has `done` and `safe`. A ToR is safe once it reports no traffic and no other ToR names it as a receiver. One that runs but does not report is not safe. The `drain` command still returns when the drain is done.

Only rewording the note was rejected, since programs read `safe`.

**The same kind.** A missing switch or host was no trouble as soon as a drain named it, even while that drain waited and traffic needed it. Now it is excused only once the drain is done.

**Limit.** A report gives evenly spread traffic, and pairs too small to name, as one sum. That counts for its sender only, or no ToR of a busy fabric would ever be safe. The note therefore still asks that servers be moved first.

**Tests.** `DrainedTor.IsNotSafeWhileItsOwnServersSendOrReceive`, and `StatusViewTest.ADrainExcusesAMissingPartOnlyOnceItIsDone`.

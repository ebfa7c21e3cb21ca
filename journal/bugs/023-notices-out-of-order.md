# 23. A paused follower took notices out of order

**Found by** a model that tested the clients and connectors.

**How it showed.** A follower was paused, woke, and later led. In one script it had run a send and a withdrawal, made through two addresses, in the
wrong order. In another an old withdrawal, fetched late, wiped a newer notice. In a third it had missed 300 replacements, and never caught up on that job.

**Cause.** Nothing gave a job's calls an order. Each replica took them from several senders and from its peers, as they happened to arrive. Three
patches tried to rebuild the order afterwards: a list of what a late withdrawal had undone, the job's last 256 withdrawals, and a 20 ms wait before
a request was listed. Each script went through the gap in one of them.

**Fix.** [The log](../notices-in-the-log.md) is the order, and all three patches are gone. A message also names the term of the leader that it is meant for. So one that sat in a
paused leader's socket cannot take effect if that replica leads again, after its sender has moved on.

The history checker had missed this, as it judged a count only if every voter had answered the call. It now tries every order that the calls' times
allow, for every answer to `ready`, and its scheduler also replaces and adds to older jobs.

It also skipped guesses under drifting clocks, and now judges them by the sender's own clock. A first try allowed for the replay's `clock_error_us`. That is up to 2 s
there, so no pair was ever surely busy and every case passed. With the sender's own time for the circuit's end, 2 of 45 cases failed on a starved machine. They are evidence for bug 75.

**Cost.** See the design.

**Tests.** In `NoticeDelivery`: `APausedFollowerDelaysNoCallAndLaterLeadsWithEachInItsOrder` and `ACallFindsTheLeaderThatReplacedAPausedOne`.
`test_history_hints.py` tests the checker.

# 4026. The live page did not say why a drain would wait, or that it no longer did

**Found by** a model that used the page as an operator would.

**How it showed.** A dry run was BLOCKED with "0 changes would be blocked". A request's line still said "not yet safe" when the list of drains said that it was.

**Cause.** A drain can wait for room with no change blocked, and the page did not show `waits`. A request's line was written once, from its answer.

**Fix.** The verdict gives the reason, and counts blocked changes only if there are any. The line of a committed drain follows the list of drains.

**Test.** `test_it_says_why_a_drain_would_wait_and_when_it_no_longer_does`, which fails without the fix.

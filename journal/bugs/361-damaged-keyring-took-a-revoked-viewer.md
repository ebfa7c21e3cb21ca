# 361. A process with a damaged `keyring` took a revoked viewer until there was a leader

**Found by** a model that tested the operator's tools, as a lead. A model that fixed bugs repeated it on real processes.

**How it showed.** `viewer` was revoked. A ToR host restarted with a damaged `keyring` while no replica ran, and served its metrics to that token.

**Cause.** Such a process let the folder's viewer in on purpose, so that `status` could see it.

**Fix.** It accepts no client's credential until it hears from a leader.

That alone hid a damaged replica from `status`, which then advised switching it off, though it had the only log. So `status` now shows a replica's key, if the folder has one, whenever there is no leader and some replica turns its credential away.

**Cost.** Until then the process cannot be scraped, and looks missing from a folder that has no replica's key.

**Tests.** The two tests of a damaged keyring in `tests/e2e/test_kept_keyrings.py`, and `ADamagedFileLetsInNobodyUntilALeadersWordArrives`, which used to require that the viewer got in.

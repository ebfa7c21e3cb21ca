# 3162. A repeat said that a revoked token was in force

**Found by** a model that tested the fix of bug 3134.

**How it showed.** With no leader, the repeat of `credential issue` ended `committed`, and its note said so of a token that had since been revoked.

**Cause.** `committed` says nothing of later requests.

**Fix.** The note only names the file, and says to keep it.

**Cost.** None.

**Test.** `test_a_repeat_says_nothing_of_a_token_being_in_force` in `tests/e2e/test_named_tokens.py`, seen to fail first.

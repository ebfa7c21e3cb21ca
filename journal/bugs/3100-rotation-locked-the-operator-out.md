# 3100. A rotation into the folder's file locked the operator out

**Found by** a model that tested the fixes of credentials and restarts.

**How it showed.** It ended `unknown`, and then neither token worked, so the advised repeat never succeeded.

**Cause.** The fix of bug 2817 took the command's new token for an edit. It had allowed two seconds for the request, which was a wrong guess.

**Fix.** A token that `credential issue` or `rotate` makes now has a checksum by which a process knows it. Such a token suspends nothing, and nor does another credential's. The wait is gone.

**Cost.** Those tokens have 160 random bits, not 192.

**Test.** `test_a_rotation_into_the_folders_file_can_be_repeated` in `tests/e2e/test_named_tokens.py`. The tester's form of it failed before.

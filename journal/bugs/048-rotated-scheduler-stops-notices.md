# 48. Rotating `scheduler` stopped an operator's notices

**Found by** a model that tested access and files.

**How it showed.** `notices send` said that no replica answers, and `replay --notices` lost every notice with exit 0.

**Cause.** A command showed the weakest file that allowed it, and had no way to try another.

**Fix.** It tries each in turn: see [A revocation that holds everywhere](../revocation.md). If all are revoked, both commands fail and say so. `replay`, `ping`
and `cluster wait` take `--token-file`.

**Cost.** One more handshake for each revoked file that is left in the folder.

**Tests.** `test_commands_pass_over_a_revoked_file_to_one_that_works` and `test_notices_with_only_a_revoked_file_fail_and_say_why` in
`tests/e2e/test_revocation.py`.

# 3134. The repeat of an operator's own rotation never succeeded

**Found by** a model that tested the operator's tools.

**How it showed.** The rotation ended `committed`, with the advice to repeat it. Each repeat was `unknown`, and nothing said that the new file held the only operator's token.

**Cause.** The repeat showed the credential that the rotation had revoked.

**Fix.** A repeat whose credential is refused asks again with the new token, which its file proves to be of this request. A `committed` outcome names that file.

**Cost.** None.

**Test.** `test_an_operator_can_repeat_the_rotation_of_their_own_token` in `tests/e2e/test_named_tokens.py`, seen to fail first.

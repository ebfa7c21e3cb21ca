# 330. A GET with the body `{}` got 400

**Found by** a model that read the fix of [278](278-request-body-ignored.md), which caused it.

**How it showed.** `curl -X GET -d '{}'` got "takes no body" from every route, though the manual lets `{}` pass.

**Cause.** Only the body of a POST was read, and any other counted as saying something.

**Fix.** The first 64 bytes of another request's body are read, within the 5 s that its headers have, since the caller may have no token.

**Cost.** None.

**Test.** `test_a_body_that_says_nothing_is_as_good_as_none` in `tests/e2e/test_http_api.py`.

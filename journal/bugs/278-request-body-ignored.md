# 278. Parameters in a request's body were ignored

**Found by** a model that tested the clients and connectors, as a lead. The model that fixed it first made it repeat.

**How it showed.** `POST /v1/credentials/issue?name=x` with `kind=viewer` as the body issued an operator's token. By the same path, `/v1/drain?spine=6` with `tor` in the body meant the whole spine.

**Cause.** Unknown parameters in the address were refused, but a route that needs no body never looked at one.

**Fix.** A route says whether it takes a body, and the router answers 400 to one that is not wanted, with a GET too. An empty body or `{}` passes, since some clients must send one.

**Cost.** A client that sent a needless body must stop.

**Tests.** `test_mistakes_are_named_and_change_nothing` and `test_a_body_that_says_nothing_is_as_good_as_none`.

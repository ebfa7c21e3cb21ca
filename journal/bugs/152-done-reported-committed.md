# 152. One reset connection made a finished request end `committed`

**Found by** a model that tested the core.

**How it showed.** A client's connection was reset 16.8 s into a schedule of 18 s. It redialled at once, but exited 1 at its timeout.

**Cause.** The leader forgets a request whose client has gone. The client sent it again only after a pause that doubled without limit, and would have overflowed after 35 elections.

**Fix.** A broken connection to the leader ends the pause, which is also capped at 8 s.

**Cost.** A waiting request is sent again every 8 s.

**Test.** `AsksAgainAsSoonAsABrokenConnectionToTheLeaderIsBack` in `tests/operator/operator_call_test.cpp`.

# 3031. A GOAWAY went unnoticed

**Found by** a model that tested the connectors.

**How it showed.** A server took no new call but kept the subscription, and `status` stayed healthy. One that only renewed its connections hung up for too many pings.

**Cause.** Any quick error counted as an answer to a probe. And once calls had moved to a new connection, the old one got only pings.

**Fix.** A probe that finds the server unavailable is a trouble, and no port is blamed meanwhile. gRPC tries to connect every second, and sends at most two pings on a connection that carries no calls.

**Cost.** If the old connection then dies in silence, only the audit of the state notices, within 4 s of a change.

**Test.** `test_a_server_that_takes_no_new_call_but_keeps_the_subscription_is_a_trouble`. The limit on pings has no test of its own, as it takes 10 s to show.

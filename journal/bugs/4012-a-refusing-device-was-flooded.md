# 4012. A device that refused the agent was tried no less often

**Found by** a model that put a misbehaving gRPC server in front of the emulated device.

**How it showed.** A server that answered UNAVAILABLE, or had a wrong certificate, got 17 connections a second. One that gave its limit on subscribers as OUT_OF_RANGE got 28 Subscribes a second.

**Cause.** There were three. UNAVAILABLE was taken to mean that no device was there, and an absent device is tried every 100 ms. The pause was reset by any attempt that lasted a second, even if it had spent that waiting.
And OUT_OF_RANGE may be an objection to the wording, so each attempt tried all 30 wordings.

**Fix.** A device is absent only if nothing took the connection. The pause is reset only by a session that lasted a second. It doubles up to 1 s, and 250 ms more for each wording that the attempt tried in vain.
That last rule needs no list of the codes that servers give for being busy.

| In 10 s | Before | After |
|---|---|---|
| Connections to a busy device | About 170 | 18 |
| Subscribes to a full one | About 280 | 30 |

**Cost.** A device that has refused every wording is found to work again up to 8.5 s late. One that has refused in any other way is found 0.5 s later than before.

**Test.** `test_a_server_that_refuses_is_asked_less_and_less_often`.

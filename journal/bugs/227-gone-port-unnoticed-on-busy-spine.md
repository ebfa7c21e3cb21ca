# 227. A port that went was unnoticed for as long as other ports moved

**Found by** a model that tested the clients and connectors.

**How it showed.** A port's row left the device's state, and the subscription did not say so. While another port moved twice a second, the circuit counted as lit and the ToR kept using it.

**Cause.** The audit of bug 68 read the state only after a second with no notification, and dropped a reading if any came meanwhile.

**Fix.** `StateAudit` reads every other second, and judges each port by itself: only word of that port since the reading began excuses it. The opposite case had the same hole. A port that
comes back unannounced, or any other change that the subscription misses for longer than it may trail, now ends the contact on a busy spine too. Taking such a change from the reading was
rejected, since the session trusts the order of a port's reports, and a reading has no place in that order.

**Cost.** A busy device is read whole every 2 s, as an idle one was.

**Tests.** `DriverAndDevice.APortThatGoesIsNoticedWhileOthersMove` and `BusyAudit.*`.

# 295. While the only switch that served a ToR was silent, a held step removed its working circuit

**Found by** a model that tested the fix of [223](223-off-outside-tor-holds-schedule.md), which caused it.

**How it showed.** A step that moved 0->1 from spine 2 to spine 3 was held, as ToR 0's interface on spine 3 was down. Switch 2 was paused or restarted, and the step went ahead.

**Cause.** "No switch can serve it" was judged by the switches that answered. The one that did serve the ToR was left out.

**Fix.** A host that anyone hears is off only if every switch is in service and cannot serve it. A spine that is drained and safe does not count. The rules of [294](294-restart-of-a-tor-freed-a-held-step.md) apply too.
Going by the silent switch's last status would not do, as a new leader has none.

**Cost.** While a switch that is not drained is down, a request waits for a ToR whose outside agent has gone.

**Tests.** `UnreachedEnd.IsNotExcusedByAPeerThatIsOffNorByASilentSwitch` and `HeldStep.OutlastsAnOutageOfEitherEndOrOfTheOldSwitch`.

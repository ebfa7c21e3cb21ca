# 2302. A reboot ended the wait of a drain, step or pin

**Found by** a model that tested the core. A waiting drain's switch was frozen for 5 s. The circuit went, and 10% dropped for good.

**Cause.** A circuit that had been broken for two leases and a second was taken for dead, and the demand of a ToR that was gone for none. The fix of 176 had only moved that limit.

**Fix.** Only an outage that came before the request can end its wait, and a silent ToR keeps its peaks: [demand by its peak](../demand-by-its-peak.md).

**Cost.** If a part dies for good during a wait, and its traffic does not fit, the operator must force the change, or undo it and ask again. Five older tests expected the old rule, and now expect this one.

**Tests.** `AtItsPeak.NoOutageOfEitherEndOrOfAnotherSenderEndsAWait`, `NoOutageOfTheSwitchEndsAWait`, and `WaitingDrains.OutlastARebootOfTheirSwitch`.

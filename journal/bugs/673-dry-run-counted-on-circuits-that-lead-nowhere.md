# 673. A dry run said that nothing would drop, where much did

**Found by** a model that tested the core, by comparing dry runs with real requests: 0 against 260 Gb/s on a fabric without rotors. It was never released.

**Cause.** The estimate was written before circuits could relay, from a description of the rule, and took all spare room on a ToR's circuits off its losses. The data plane relays only where the far end has a way on. Its own test ran with relays off.

**Fix.** Spare room counts only up to what the rotors can carry on, and never against losses at a relay or on a static link. Routes of two circuits are left out, so it errs high.

**Test.** `DryRunsWithoutRotors.AnIdleCircuitThatLeadsNowhereSavesNothing`.

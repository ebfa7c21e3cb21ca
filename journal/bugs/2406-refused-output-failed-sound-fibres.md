# 2406. A refused output failed sound fibres

**Found by** a model that tested the connectors.

**How it showed.** The pin of a sound pair took 13.7 s, and `status` blamed its fibres.

**Cause.** A refused cross-connect was always blamed on its input, so each fibre was tried and failed in turn.

**Fix.** The end with more refusals since it was last connected is blamed, and the inputs that were blamed for it are cleared. That pin now takes 0.1 s.

**Cost.** The first refusal still blames the input. Two ports that are only ever tried together are blamed in turn.

**Test.** `Session.AnOutputThatIsRefusedWithASecondInputIsBlamedInPlaceOfBoth`.

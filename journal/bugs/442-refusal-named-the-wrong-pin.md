# 442. A refusal named the circuit asked for as the pinned one

**Found by** a model that tested the core.

**How it showed.** With 8 to 9 pinned, a pin of 8 to 2 was refused because it "would displace the pinned circuit from ToR 8 to ToR 2".

**Cause.** The check sorted old and new pins together, and blamed whichever came first.

**Fix.** New pins are checked against those that stay, and then against each other, with a message of its own.

**Test.** `RefusedPin.NamesTheCircuitThatIsPinned`.

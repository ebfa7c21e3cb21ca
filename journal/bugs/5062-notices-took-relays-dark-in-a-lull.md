# 5062. Notices took relays dark in a lull, and the fabric then carried less than a fixed wiring

**How it showed.** `training` with its notices, at 98% of a fixed random wiring's capacity, dropped 2, 5 and 9 bytes in 10,000 with moves of 0.2, 1 and 5 s. Only 1 is allowed. Notices had never been tried at the limit of load.

**Cause.** A ToR may move four ports at a time while its other paths have room. A guess comes in the lull before its phase, when they always have, and its ports were still dark when the load came.

**Fix.** A guess moves one port at a time, unless no relays have been needed for a good while. The drops are now 0.1 to 0.4. `InALullANoticeMovesOnePortAtATime` failed without that.

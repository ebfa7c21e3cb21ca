# 3266. A rotor's drain went ahead while the only sender had not been heard

**Found by** a model that tested the operator's tools.

**How it showed.** The only host that sent was stalled for two seconds. Meanwhile every controller restarted, and two needed rotors were drained. Both found room at once, and 230 Gb/s dropped for good.

**Cause.** A drain need not wait for a full record of peaks if the fabric has never had traffic. That was judged by the hosts that had been heard, and it overruled the missing record of one that had not.

**Fix.** For the drain of a static or rotor part, or of a ToR, that shortcut covers only the senders that report. A circuit's removal already waited for its own sender.

That was half of it. On a loaded machine the finder's script failed again: after three seconds the sender counted as dead, and a dead ToR was waited for only if it was known to have had traffic. Now any silent ToR without a full record is waited for, unless it is drained.

**Cost.** None to speak of: such a drain is not safe while a host is silent anyway.

**Test.** `UnheardSender.*`, whose two cases were each seen to fail first.

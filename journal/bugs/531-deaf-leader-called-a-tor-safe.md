# 531. A leader that heard too little called a sending ToR safe

**Found by** a model that tested the fix of [434](434-sending-tor-called-safe.md).

**How it showed.** A drained ToR was `safe` while it sent 50 Gb/s, if the leader heard neither its host nor any switch. So it was while it received from a host that ran, and that this leader had never heard.

**Cause.** The fix of 434 made the mistake of [427](427-deaf-leader-let-a-needed-circuit-go.md) again: no word from a switch counted as "off", and no report as no traffic.

**Fix.** No ToR is safe while any host neither reports nor is said to be off, by a switch or by the other hosts.

**Test.** `DrainedTor.IsNotSafeWhileNobodyCanSayThatAnUnheardHostIsOff`.

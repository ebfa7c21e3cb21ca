# 543. A ToR that only the rotors heard was called safe

**Found by** a model that tested the fix of [531](531-deaf-leader-called-a-tor-safe.md).

**How it showed.** A drained ToR sent 50 Gb/s over the rotors, and was `safe`. Its host was cut from the collectors, the replicas and the demand-aware switches.

**Cause.** Those switches' word was enough to call a host off, though the other hosts said that the spines heard it.

**Fix.** For emulated hosts only the other hosts' word counts.

**Cost.** They speak only of hosts whose first ToR is drained. So no ToR is safe while an undrained emulated host is dead.

**Test.** `DrainedTor.IsNotSafeWhileNobodyCanSayThatAnUnheardHostIsOff`.

# 536. Other switches' word let a circuit on an unheard switch go

**Found by** a model that tested the fix of [427](427-deaf-leader-let-a-needed-circuit-go.md).

**How it showed.** The replicas did not hear a switch, and one host was cut from the collectors and from every other switch. A waiting schedule took that host's working circuit on the unheard switch, and 16% of the traffic dropped for good.

**Cause.** The host was gone by the word of the switches that the leader heard, and that counted for all of its circuits. This was meant: a lost machine that held both a switch and a host looks the same. That was a wrong guess about which matters more.

**Fix.** Only a circuit's own switch, or one of its two ends, can say that it is out of use, as was already so for drains.

The first try applied that only while the switch was unheard. The circuit then went in the few milliseconds after the switch was heard again, while the host still counted as gone. The first test had stopped before the links were mended. The second try still timed a stall of that switch from when the host had gone, so a short one was enough.

**Cost.** If a circuit's switch and both of its ends are dead, a schedule that removes it is blocked until one returns, or it is forced.

**Tests.** The two cases of `DeafLeader` that end in `OnlyItsUnheardSwitchReaches`.

# 761. An overwhelmed emulation does not settle, and reports broken promises (open)

**Found by** running the layout for 1,000 machines as processes on 16, with default settings and a quarter of `drift`. The leader's machine was cut off, a replica lost power, and a machine with 67 hosts and five switches was destroyed.

**How it shows.** The cluster was not ready when the trace began. The hosts' machines then had no idle time, hosts stalled for up to 1.7 s, and 57% of the bytes were dropped. 20 s after the trace, 67 live nodes were still cut off.
No packet entered a dark link, and no circuit was impossible. But the recorder reported:

    promise 3 was broken: 620523 pairs of ToRs had no static or rotor path
    promise 5 was broken: 12748387651272 bytes vanished with switch:42, which could have had only 12733682639584

**Cause,** by reading only. Links whose heartbeats come late count as broken, which explains the first. The bound in the second assumes that every host gives a dead switch up within a lease and `quiet_after_ms`.
A host that stalls for longer, or still hears the switch's old frames from a gateway's queue, sends later than that. I have not ruled out that [the remedies for bug 760](../crowded-start.md) add to it, as they delay some news by up to 250 ms.

With periods five times as long, on twice the machines, the same layout had kept every promise.

**Test.** None. `bench/crowded-start build/heliostat 57 24000` shows a cluster that does not become ready.

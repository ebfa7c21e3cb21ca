# 668. A lossy port was never set aside while its circuits were short

**Found by** a model that tested the core. It was never released.

**How it showed.** A ToR sent to another peer every 100 ms, over a port that lost 5%. In 6 s it lost 3.3 GB, and `status` named nothing.

**Cause.** A report of bad packets bears no time, so the switch took them to be up to 200 ms old. They might then have come as the light did, so it ignored any report on a younger circuit.

| Option | Verdict |
|---|---|
| Ignore less time | A driver may read its counters only every 100 ms, so the errors of a locking transceiver would count |
| Have each driver say when it last read | Exact, but it changes three drivers and a message |
| **Report every 10 ms while the loss lasts** | Built. Each report's packets came after the one before, whatever the driver |

The switch allows 20 ms for a report's way, and still counts one loss in 100 ms, so that a knock on a fibre is not three. Circuits of under about 40 ms still go unnoticed.

**Test.** `test_a_lossy_port_is_set_aside_though_all_its_circuits_are_short`. The fault simulation had no lossy ports, and now has a trial of them.
